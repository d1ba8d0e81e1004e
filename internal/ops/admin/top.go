package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/inspect"
)

const (
	// TopPath needs only the role that reads, like ExplainPath.
	TopPath      = "/v1/top"
	localTopPath = localPrefix + "top"

	defaultBusyKeys, mostBusyKeys = 5, 100
)

// Top is the cluster's busiest keys.
type Top struct {
	OverMS int64             `json:"over_ms"`
	Keys   []inspect.BusyKey `json:"keys"`
	// Missing has the shards for which no replica answered.
	Missing []cluster.ShardID `json:"missing_shards"`
}

// BusyKeys are those that one node has found.
type BusyKeys = map[cluster.ShardID][]inspect.BusyKey

// Top asks for the busiest keys. A zero limit is the default.
func (c *Client) Top(ctx context.Context, q inspect.BusyQuery) (*Top, error) {
	top := new(Top)
	return top, c.decode(ctx, c.addr, http.MethodGet, TopPath+encodeBusyQuery(q), top)
}

func encodeBusyQuery(q inspect.BusyQuery) string {
	return "?" + url.Values{"field": {q.Field}, "limit": {strconv.Itoa(q.Limit)}, "followers": {strconv.FormatBool(q.Followers)}}.Encode()
}

func readBusyQuery(r *http.Request) inspect.BusyQuery {
	limit, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("limit"), "0"))
	if err != nil {
		limit = -1
	}
	return inspect.BusyQuery{Field: r.URL.Query().Get("field"), Limit: limit}
}

// checkBusyQuery also fills in the default limit.
func (h *handler) checkBusyQuery(q inspect.BusyQuery) (inspect.BusyQuery, error) {
	q.Limit = cmp.Or(q.Limit, defaultBusyKeys)
	if q.Limit < 1 || q.Limit > mostBusyKeys {
		return q, intake.Errorf(intake.InvalidRequest, "limit", "limit must be from 1 to %d", mostBusyKeys)
	}
	var fields []string
	for _, f := range h.Node.Map().Features.Features {
		fields = append(fields, f.By...)
	}
	if slices.Sort(fields); q.Field != "" && !slices.Contains(fields, q.Field) {
		return q, intake.Errorf(intake.UnknownField, "field", "no key has that field; the keys have %s", strings.Join(slices.Compact(fields), ", "))
	}
	return q, nil
}

func (h *handler) top(r *http.Request) (*Top, error) {
	if err := CheckCluster(h.Node.Map(), r); err != nil {
		return nil, err
	}
	return h.Top(r.Context(), readBusyQuery(r))
}

func (h *handler) Top(ctx context.Context, q inspect.BusyQuery) (*Top, error) {
	m := h.Node.Map()
	q, err := h.checkBusyQuery(q)
	if err != nil {
		return nil, err
	}
	h.sampling.Lock()
	defer h.sampling.Unlock()
	ask := func() []BusyKeys {
		found, _ := AskAll(ctx, h.Others, m, h.Self, localTopPath+encodeBusyQuery(q), func() BusyKeys { return h.Explainer.BusyKeys(ctx, q) })
		return found
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	top := TopOf(m, ask(), q.Limit)
	if len(top.Missing) > 0 { // a leader may have gone without its followers' knowing yet
		q.Followers = true
		top = TopOf(m, ask(), q.Limit)
	}
	return top, nil
}

func (h *handler) localTop(r *http.Request) (BusyKeys, error) {
	q, err := h.checkBusyQuery(readBusyQuery(r))
	q.Followers = r.URL.Query().Get("followers") == "true"
	if err != nil {
		return nil, err
	}
	return h.Explainer.BusyKeys(r.Context(), q), h.checkAddressee(r)
}

// TopOf joins what the nodes have found, and keeps so many keys of each kind.
func TopOf(m *cluster.Map, nodes []BusyKeys, limit int) *Top {
	top := &Top{OverMS: inspect.BusyOver, Missing: []cluster.ShardID{}}
	for _, s := range m.Shards {
		answered := false
		for _, found := range nodes {
			keys, leads := found[s.ID]
			top.Keys, answered = append(top.Keys, keys...), answered || leads
		}
		if !answered {
			top.Missing = append(top.Missing, s.ID)
		}
	}
	top.Keys = inspect.Busiest(top.Keys, limit)
	return top
}
