package statuspage

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/admin"
)

// An overview is all that the page shows of one round. assets/api.js describes it to the script.
// A figure is nil if it wasn't measured.
type overview struct {
	Cluster  string `json:"cluster"`
	ServedBy string `json:"served_by"`
	Time     int64  `json:"time_ms"`
	EveryMS  int64  `json:"every_ms"`

	EventsPerSecond *float64 `json:"events_per_second"`
	MedianMS        *float64 `json:"p50_ms"`
	P99MS           *float64 `json:"p99_ms"`
	StreamLagMS     int64    `json:"stream_lag_ms"`

	Nodes   []nodeRow        `json:"nodes"`
	Shards  []shardCell      `json:"shards"`
	Control admin.ShardState `json:"control"`
	Top     *admin.Top       `json:"top"`
	Keys    [][]string       `json:"keys"` // the sets of fields that can be looked up

	removed bool // the node is no longer a member, so the map that all this goes by is out of date
}

type nodeRow struct {
	admin.NodeStatus
	CallsPerSecond *float64 `json:"calls_per_second"`
	P99MS          *float64 `json:"p99_ms"`
	Behind         bool     `json:"behind"`
}

type shardCell struct {
	State   admin.ShardState `json:"state"`
	Seats   []string         `json:"seats"`
	Serving int              `json:"serving"`
	Leader  string           `json:"leader"`
}

// describeCluster takes a sample or an error for each of the map's nodes.
func describeCluster(m *cluster.Map, samples []sample, errs []error, measured intervals) *overview {
	var locals []admin.LocalStatus
	var busy []admin.BusyKeys
	for i := range samples {
		locals = append(locals, samples[i].LocalStatus)
		if errs[i] == nil {
			busy = append(busy, samples[i].BusyKeys)
		}
	}
	status, latencies := admin.Summarize(m, locals, errs), measured.latencies()
	o := &overview{
		Cluster: m.Cluster, Control: status.Control.State, Top: admin.TopOf(m, busy, busyKeysOfAKind), Keys: lookupKeys(m.Features),
		EventsPerSecond: measured.eventsPerSecond(m), MedianMS: quantileMillis(latencies, 0.5),
		P99MS: quantileMillis(latencies, 0.99),
	}
	for _, n := range status.Nodes {
		row := nodeRow{NodeStatus: n}
		if i := measured[n.ID]; i != nil {
			row.CallsPerSecond, row.P99MS = new(i.perSecond(i.latencies.Calls())), quantileMillis(&i.latencies, 0.99)
			row.Behind = i.fallingBehind()
		}
		o.Nodes, o.StreamLagMS = append(o.Nodes, row), max(o.StreamLagMS, n.StreamLagMS)
	}
	for _, s := range status.Shards {
		o.Shards = append(o.Shards, shardCell{s.State, s.Seats, s.Serving, s.Leader})
	}
	return o
}

// lookupKeys lists each key's fields as a caller sends them, so a derived field is given by its source.
func lookupKeys(defs *feature.Set) (keys [][]string) {
	for _, f := range defs.Features {
		var key []string
		for _, number := range f.Group.By {
			field := defs.Fields[number]
			if field.IsDerived() {
				field.Name = field.From
			}
			if !slices.Contains(key, field.Name) {
				key = append(key, field.Name)
			}
		}
		if !slices.ContainsFunc(keys, func(other []string) bool { return slices.Equal(key, other) }) {
			keys = append(keys, key)
		}
	}
	return keys
}
