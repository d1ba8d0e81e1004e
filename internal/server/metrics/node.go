package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

var (
	logPosition = prometheus.NewDesc("velocity_log_position",
		"The last entry of the shard's log that a path has done.", []string{"shard", "path"}, nil)
	backgroundBytes = prometheus.NewDesc("velocity_background_bytes_total",
		"Bytes that background work has taken to or from the disk.", []string{"work", "direction"}, nil)
)

// A Node is what is watched.
type Node interface {
	Map() *cluster.Map
	Status() node.Status
}

// WatchNode reports the node's status at each scrape, and the bound on its memory.
func (r *Registry) WatchNode(n Node, memoryBound int64) {
	r.gauge("velocity_memory_bound_bytes", "The bound on this process's memory.", func() float64 { return float64(memoryBound) })
	r.registry.MustRegister(nodeCollector{n})
}

type nodeCollector struct{ node Node }

// Describe says nothing, which leaves the collector unchecked: a node that stands by has no series for shards until it gets one.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(out chan<- prometheus.Metric) {
	status, answered := askLoop(c.node.Status)
	t, g := admin.Total(status), gauges(out)
	if g.set("ready", "1 if /readyz passes.", boolean(t.Ready)); !answered {
		return
	}
	g.set("map_version", "The version of this node's cluster map.", float64(status.MapVersion))
	g.set("pending_rows", "Stored rows that their shard's log has yet to order.", float64(t.PendingRows))
	g.set("stream_lag_seconds", "Age of the oldest row that the streaming path has yet to put in a run.", seconds(t.StreamLagMS))
	g.set("recompute_lag_seconds", "Age of the oldest row that no recompute covers.", seconds(t.RecomputeLagMS))
	g.set("last_recompute_timestamp_seconds", "When the last recompute ended; 0 if none has since the start.",
		seconds(t.LastRecomputeMS))
	g.set("stream_behind_rows", "Logged rows that the streaming path has yet to put in a run.", float64(t.StreamBehind))
	g.set("live_keys", "Resident records, of keys and of the members of distinct counts.", float64(t.LiveKeys))
	g.set("counters_memory_bytes", "Memory of the counters without the cache: recent ids, and the runs' filters.",
		float64(t.MemoryBytes-status.Cache.Bytes))
	g.set("cache_bytes", "Memory of the resident records.", float64(status.Cache.Bytes))
	g.count("cache_hits_total", "Touches of a key that didn't wait for the disk.", status.Cache.Hits)
	g.count("cache_misses_total", "Records that were sought in the runs.", status.Cache.Misses)
	g.setCounters(status.Shards)
	g.setBackground(&status)
	g.setHeldLogs(t.HeldLogs)
	g.set("disk_used_bytes", "Size of the logs and the runs.", float64(t.DiskBytes))
	g.set("disk_free_bytes", "Space left for the data folder.", float64(t.DiskFreeBytes))
	g.set("wal_backlog_bytes", "Bytes that wait for a sync of the write-ahead log.", float64(status.WALBacklogBytes))
	g.set("wal_failed", "1 while the write-ahead log can't be written.", boolean(t.DiskError != ""))
	g.set("clock_skew_seconds", "The most by which a live peer's clock differs from this node's.", seconds(t.ClockSkewMS))
	g.setShards(c.node.Map(), status.Shards)
	g.setCoverage(c.node.Map())
	g.setComparisons(status.Shards)
	g.set("erasures_on_disk", "Erased identifiers that may still be in this node's files.",
		float64(max(c.node.Map().Erased.Count-status.ErasuresOffDisk(), 0)))

	silent := 0.0
	for _, peer := range status.Peers {
		silent += boolean(!peer.Alive)
	}
	g.set("peers_silent", "Nodes that share a shard with this one, and aren't heard from.", silent)
}

// loopPatience leaves most of a scrape's usual timeout.
const loopPatience = 3 * time.Second

// askLoop gives up on a node whose loop is held up, as it is by a frozen file system, so that the other metrics are still served.
func askLoop[T any](read func() T) (none T, answered bool) {
	result := make(chan T, 1)
	go func() { result <- read() }()
	select {
	case value := <-result:
		return value, true
	case <-time.After(loopPatience):
		return none, false
	}
}

type gauges chan<- prometheus.Metric

func (g gauges) set(name, help string, value float64) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc("velocity_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (g gauges) count(name, help string, value int64) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc("velocity_"+name, help, nil, nil), prometheus.CounterValue,
		float64(value))
}

func (g gauges) setCounters(replicas []replica.Status) {
	var runs, slicesLeft, evictions, idLookups, idReads, idFilterBytes, recomputed, vouched int64
	for _, replica := range replicas {
		if replica.Shard == cluster.Control {
			continue
		}
		c := replica.Counts
		runs, slicesLeft, evictions = runs+int64(c.Runs), slicesLeft+int64(c.SlicesLeft), evictions+c.Evictions
		idLookups, idReads, idFilterBytes = idLookups+c.IDLookups, idReads+c.IDReads, idFilterBytes+c.IDFilterBytes
		recomputed, vouched = recomputed+c.RecomputedRuns, vouched+c.VouchedRuns
		for path, entry := range map[string]uint64{"applied": c.Applied, "stream": c.Stream, "recompute": c.Batch} {
			g <- prometheus.MustNewConstMetric(logPosition, prometheus.GaugeValue, float64(entry), admin.ShardName(replica.Shard), path)
		}
	}
	g.set("runs", "Sorted files of the counters. A key that isn't resident is sought in each whose filter may have it.", float64(runs))
	g.count("recomputed_runs_total", "Provisional runs that this node has recomputed from its log.", recomputed)
	g.count("vouched_runs_total", "Provisional runs that became exact because a peer had recomputed them.", vouched)
	g.set("lap_slices_left", "Slices of the base that laps under way have yet to write.", float64(slicesLeft))
	g.count("cache_evictions_total", "Records that left memory.", evictions)
	g.count("id_lookups_total", "Ids that requests have sought on disk.", idLookups)
	g.count("id_reads_total", "Pages of id files that were read for look-ups, on any path.", idReads)
	g.set("id_filter_bytes", "Memory of the id files' filters.", float64(idFilterBytes))
}

func (g gauges) setBackground(status *node.Status) {
	for priority, name := range [...]string{host.Urgent: "log", host.Stream: "stream", host.Batch: "batch"} {
		work := status.Background[priority]
		g <- prometheus.MustNewConstMetric(backgroundBytes, prometheus.CounterValue, float64(work.Read), name, "read")
		g <- prometheus.MustNewConstMetric(backgroundBytes, prometheus.CounterValue, float64(work.Written), name, "written")
	}
}

var (
	logOverdue = prometheus.NewDesc("velocity_log_overdue_seconds", "How long ago the oldest entry that some work still needs could have expired.",
		[]string{"shard", "owner"}, nil)
	logHolderFailing = prometheus.NewDesc("velocity_log_holder_failing", "1 if that work has failed or must wait. The status says why.",
		[]string{"shard", "owner"}, nil)
)

func (g gauges) setHeldLogs(logs []admin.HeldLog) {
	if len(logs) == 0 { // so that a healthy node shows zero, and not nothing
		g <- prometheus.MustNewConstMetric(logOverdue, prometheus.GaugeValue, 0, "", "")
		g <- prometheus.MustNewConstMetric(logHolderFailing, prometheus.GaugeValue, 0, "", "")
	}
	for _, held := range logs {
		shard := admin.ShardName(held.Shard)
		g <- prometheus.MustNewConstMetric(logOverdue, prometheus.GaugeValue, held.Overdue.Seconds(), shard, held.Owner)
		g <- prometheus.MustNewConstMetric(logHolderFailing, prometheus.GaugeValue, boolean(held.LastError != ""), shard, held.Owner)
	}
}

func (g gauges) setComparisons(replicas []replica.Status) {
	var rounds, differences, repairs int64
	for _, replica := range replicas {
		c := replica.Comparisons
		rounds, differences, repairs = rounds+c.Rounds, differences+c.Differences, repairs+c.Repairs
	}
	g.count("digest_comparisons_total", "Times that a replica on this node compared its buckets with another's.", rounds)
	g.count("digest_differences_total",
		"Comparisons in which a replica on this node differed, with no majority on its side.", differences)
	g.count("digest_repairs_total", "Replicas on this node whose buckets differed from their log, and were rebuilt.", repairs)
}

func (g gauges) setCoverage(m *cluster.Map) {
	var asOf int64
	if s := m.Coverage.Standby; s != nil {
		asOf = s.AsOf
	}
	g.set("standby", "1 while the cluster takes no events.", boolean(m.Coverage.Standby != nil))
	g.set("standby_as_of_timestamp_seconds", "A standby has every event that was acknowledged by then; 0 until it has restored a backup.", seconds(asOf))
}

func (g gauges) setShards(m *cluster.Map, replicas []replica.Status) {
	var held, notServing, noSpare, noMajority float64
	for _, replica := range replicas {
		placement := m.Shard(replica.Shard)
		if placement == nil || replica.Shard == cluster.Control {
			continue
		}
		majority := cluster.Majority(len(placement.Seats))
		held++
		notServing += boolean(replica.Phase != membership.Serving)
		noSpare += boolean(replica.LiveSeats <= majority)
		noMajority += boolean(replica.LiveSeats < majority)
	}
	g.set("replicas", "Replicas on this node.", held)
	g.set("replicas_not_serving", "Replicas on this node that are opening, catching up or cut off.", notServing)
	g.set("shards_without_spare", "This node's shards that can't lose another serving replica.", noSpare)
	g.set("shards_without_majority", "This node's shards of which it sees no serving majority.", noMajority)
}

func seconds(milliseconds int64) float64 { return float64(milliseconds) / 1000 }

func boolean(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
