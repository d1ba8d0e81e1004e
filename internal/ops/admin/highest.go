package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"example.com/velocity/internal/coordinator/intake"
	served "example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

const (
	highestPath      = Prefix + "top"
	localHighestPath = localPrefix + "highest"

	defaultHighKeys, mostHighKeys = 20, 1000
	// mostWithBuckets bounds a reply, since a key may have thousands.
	mostWithBuckets = 50
)

// A HighestRequest asks for the keys with the highest values of a feature.
type HighestRequest struct {
	Feature string
	Over    *int64 // that a value must exceed
	Limit   int    // zero for the default
	Buckets bool
}

// Highest is the keys with the highest values of a feature.
type Highest struct {
	Feature       string   `json:"feature"`
	By            []string `json:"by"`
	AsOfMS        int64    `json:"as_of_ms"`
	WindowStartMS int64    `json:"window_start_ms"`
	BucketMS      int64    `json:"bucket_ms"` // zero for a lifetime

	Keys []inspect.HighKey `json:"keys"`
	More bool              `json:"more"` // the limit has cut the list short

	// Each of the rest says that the list may lack a key. The status is stale if that of any key may be.
	Status  served.Status  `json:"status"`
	Reason  served.Reason  `json:"reason,omitempty"`
	LeftOut int            `json:"left_out"`
	Missing []MissingShard `json:"missing_shards"`
}

// A MissingShard is one for which no replica answered.
type MissingShard struct {
	Shard cluster.ShardID `json:"shard"`
	Error string          `json:"error"`
}

// Highest asks every shard for its keys.
func (c *Client) Highest(ctx context.Context, r HighestRequest) (*Highest, error) {
	query := url.Values{"feature": {r.Feature}, "limit": {strconv.Itoa(r.Limit)}, "buckets": {strconv.FormatBool(r.Buckets)}}
	if r.Over != nil {
		query.Set("over", strconv.FormatInt(*r.Over, 10))
	}
	return fetch[Highest](ctx, c, http.MethodGet, highestPath+"?"+query.Encode())
}

// readHighestQuery leaves out what isn't the caller's to say.
func readHighestQuery(values url.Values) (q inspect.HighestQuery, err error) {
	q = inspect.HighestQuery{Feature: values.Get("feature"), Least: math.MinInt64, WithBuckets: values.Get("buckets") == "true"}
	most := mostHighKeys
	if q.WithBuckets {
		most = mostWithBuckets
	}
	if q.Limit, err = strconv.Atoi(cmp.Or(values.Get("limit"), "0")); err != nil || q.Limit < 0 || q.Limit > most {
		return q, intake.Errorf(intake.InvalidRequest, "limit", "limit must be from 1 to %d", most)
	}
	if q.Limit = cmp.Or(q.Limit, defaultHighKeys); values.Has("over") {
		over, err := strconv.ParseInt(values.Get("over"), 10, 64)
		if err != nil || over == math.MaxInt64 {
			return q, intake.Errorf(intake.InvalidRequest, "over", "over must be a whole number below %d", int64(math.MaxInt64))
		}
		q.Least = over + 1
	}
	return q, nil
}

func (h *handler) highest(r *http.Request, view current.View) (*Highest, error) {
	q, err := readHighestQuery(r.URL.Query())
	if err != nil {
		return nil, err
	}
	m := view.Map
	list, f, err := h.startHighest(m, q.Feature, view.Clock.Millis())
	if err != nil {
		return nil, err
	}
	done, err := h.awaitTurnToExplain()
	if err != nil {
		return nil, err
	}
	defer done()
	limit, fanout := q.Limit, h.newFanout(m)
	q.AsOf, q.Limit, q.GroupSince, q.Ranges = list.AsOfMS, limit+1, f.Group.Since, m.Features.Routing.Reads()
	type result struct {
		inspect.Highest
		err error
	}
	for i, found := range eachShard(fanout, func(id cluster.ShardID) (found result) {
		if q.Ranges == nil || q.Ranges.Has(id) {
			_, found.err = fanout.askAny(r.Context(), id, localHighestPath, q, &found.Highest)
		}
		return found
	}) {
		if found.err != nil {
			list.Missing = append(list.Missing, MissingShard{m.Shards[i].ID, found.err.Error()})
		} else {
			list.Keys, list.LeftOut = append(list.Keys, found.Keys...), list.LeftOut+found.LeftOut
		}
	}
	slices.SortFunc(list.Keys, func(a, b inspect.HighKey) int {
		return cmp.Or(cmp.Compare(b.Value, a.Value), slices.Compare(a.Key, b.Key))
	})
	list.Keys, list.More = list.Keys[:min(len(list.Keys), limit)], len(list.Keys) > limit
	return list, nil
}

// startHighest returns a list without keys. It fails unless the feature has values to rank.
func (h *handler) startHighest(m *cluster.Map, name string, asOf int64) (*Highest, *feature.Feature, error) {
	f := m.Features.Feature(name)
	switch {
	case f == nil:
		return nil, nil, intake.Errorf(intake.UnknownFeature, name, "feature %q is not declared in the feature file", intake.Clip(name))
	case f.Compares() != 0:
		return nil, nil, fmt.Errorf("%w: %s compares a call's own %s, so a key has no value by itself", errInvalid, f.Name, f.Of)
	case !f.Whole(asOf):
		return nil, nil, fmt.Errorf("%w: %s has no value until its history is whole", errInvalid, f.Name)
	}
	status := explain.StatusOf(m, h.Node.Uptime(), f, asOf, m.Coverage.HasUntil(f.VouchedFrom(asOf)), false)
	list := &Highest{
		Feature: f.Name, By: f.By, AsOfMS: asOf, WindowStartMS: f.VouchedFrom(asOf), BucketMS: f.Bucket,
		Keys: []inspect.HighKey{}, Status: status.Status, Reason: status.Reason, Missing: []MissingShard{},
	}
	if f.IsLifetime {
		list.BucketMS = 0
	}
	return list, f, nil
}

func (h *handler) localHighest(r *http.Request, id cluster.ShardID) (inspect.Highest, error) {
	var q inspect.HighestQuery
	if readLocal(r, &q) != nil || q.Limit < 1 || q.Limit > mostHighKeys+1 || q.Ranges != nil && !q.Ranges.Valid() {
		return inspect.Highest{}, errInvalid
	}
	return h.Explainer.Highest(r.Context(), id, q)
}
