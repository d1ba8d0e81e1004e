package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
)

const (
	shardsPath = Prefix + "shards"

	// AutoShards is the count that follows the nodes.
	AutoShards = "auto"
)

// SetShards asks for a number of shards, or AutoShards, and returns a map that has it. Keys then move by themselves.
func (c *Client) SetShards(ctx context.Context, count string) (*cluster.Map, error) {
	return fetch[cluster.Map](ctx, c, http.MethodPost, shardsPath+"?count="+url.QueryEscape(count))
}

func parseShards(r *http.Request) (control.Change, error) {
	text := r.URL.Query().Get("count")
	count, err := strconv.Atoi(text)
	if text != AutoShards && (err != nil || count < 1 || count >= cluster.MaxShards) {
		return nil, fmt.Errorf("the number of shards is 1 to %d, or %s", cluster.MaxShards-1, AutoShards)
	}
	return &control.SetShards{Count: count}, nil
}

// Resharding says how far a change of the number of shards has come.
type Resharding struct {
	From int `json:"from"`
	To   int `json:"to"`
	// WaitingFor says why no key is moving yet.
	WaitingFor string `json:"waiting_for,omitempty"`
	// Step is a routing.Step, and Percent is of that. Only the first two take long.
	Step        string `json:"step,omitempty"`
	Percent     uint8  `json:"percent"`
	SecondsLeft int64  `json:"seconds_left,omitempty"` // of the first step, at its pace so far
}

// estimateAfter keeps the seconds in which a step gets going from passing for its pace.
const estimateAfter = 10 * time.Second

// describeResharding returns nil if the cluster has the shards that were asked for, or else those that its nodes can take.
func describeResharding(m *cluster.Map, health control.Health, now time.Time) *Resharding {
	defs := m.LatestFeatures()
	if m.Features.Resharding() {
		defs = m.Features
	}
	if routes := &defs.Routing; defs.Resharding() {
		r := &Resharding{From: len(routes.Ranges.Shares()), To: len(routes.Target.Shares()), Step: routes.Step.String(), Percent: defs.Progress}
		done, spent := int64(defs.Progress), now.UnixMilli()-m.SendingSince
		if done > 0 && spent >= estimateAfter.Milliseconds() && routes.Step == routes.HistoryStep() {
			r.SecondsLeft = spent*(100-done)/done/1000 + 1
		}
		return r
	}
	r := &Resharding{From: len(m.Shards), WaitingFor: control.ReshardingAwaits(m, health)}
	placeable := min(len(m.Shards)+len(m.Founding)+len(control.NewShards(m, health)), control.MostShards(m))
	r.To = cmp.Or(m.FixedShards, placeable)
	switch {
	case r.To == r.From:
		return nil
	case r.WaitingFor != "":
	case len(m.Founding) > 0:
		r.WaitingFor = "the new shards to start"
	case placeable == r.From:
		r.WaitingFor = "enough nodes that are up, and can store, to seat another shard"
	case r.To > r.From && m.FixedShards == 0:
		r.WaitingFor = "a pause in the joining of nodes"
	default:
		r.WaitingFor = "the control shard"
	}
	return r
}

// standingBy names the nodes that are staying, and have no seat of a data shard.
func standingBy(m *cluster.Map) []string {
	seated, names := map[cluster.NodeID]bool{}, []string{}
	for id, s := range m.AllShards() {
		for _, node := range s.Nodes() {
			seated[node] = seated[node] || id != cluster.Control
		}
	}
	for _, n := range m.Nodes {
		if !seated[n.ID] && n.Leaving == cluster.Staying {
			names = append(names, n.Name)
		}
	}
	return names
}
