package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/membership"
)

// AcceptRisk reports which shards were told to resume without proof that they hold every acknowledged event.
type AcceptRisk struct {
	Shards   []cluster.ShardID `json:"shards"`
	Failures []Failure         `json:"failures,omitempty"`
}

// AcceptRisk has those of the named shards that wait for proof resume without it. The name "all" stands for every shard,
// but for the control shard only once a majority of every other is running.
func (c *Client) AcceptRisk(ctx context.Context, shards []string) (*AcceptRisk, error) {
	return fetch[AcceptRisk](ctx, c, http.MethodPost, acceptRiskPath+"?"+url.Values{"shard": shards}.Encode())
}

func (h *handler) acceptRisk(r *http.Request) (*AcceptRisk, error) {
	f := h.newFanout(h.Node.Map()) // unproven, since this ends outages
	names := r.URL.Query()["shard"]
	isNamed, err := namedShards(f.m, names)
	if err != nil {
		return nil, err
	}
	report := &AcceptRisk{Shards: []cluster.ShardID{}}
	status := h.status(r.Context())
	unheard := unheardShard(f.m, status.Nodes)
	for _, s := range status.AllShards() {
		if !isNamed(s.ID) || !s.WaitsForProof() {
			continue
		}
		if s.ID == cluster.Control && unheard != nil && !slices.Contains(names, ShardName(s.ID)) {
			report.Failures = append(report.Failures, Failure{s.ID, "its nodes", fmt.Sprintf("most of shard %d's nodes are down or starting, "+
				`and this would undo any later change that they know of: start them, or name "control" to go on without them`, unheard.ID)})
			continue
		}
		var present []cluster.NodeID
		for _, replica := range s.Replicas {
			present = append(present, replica.NodeID)
		}
		accepted, failures := askReplicas[done](r.Context(), f, s.ID, present, localAcceptRiskPath, "")
		report.Failures = append(report.Failures, failures...)
		if len(accepted) > 0 {
			report.Shards = append(report.Shards, s.ID)
		}
	}
	return report, nil
}

// unheardShard returns one whose majority may have logged definitions that no running control seat has, or nil.
func unheardShard(m *cluster.Map, nodes []NodeStatus) *cluster.Shard {
	var known uint64
	for _, n := range nodes {
		if slices.Contains(m.Control.Nodes(), n.ID) {
			known = max(known, n.mapVersion)
		}
	}
	for i, s := range m.Shards {
		heard := slices.DeleteFunc(slices.Clone(s.Seats), func(id cluster.NodeID) bool {
			return !slices.ContainsFunc(nodes, func(n NodeStatus) bool { return n.ID == id && n.Up && n.mapVersion <= known })
		})
		if len(heard) < cluster.Majority(len(s.Seats)) {
			return &m.Shards[i]
		}
	}
	return nil
}

// WaitsForProof reports whether the shard will stay unavailable until replicas return, or an operator accepts the risk.
func (s *ShardStatus) WaitsForProof() bool {
	return s.State == Unavailable && slices.ContainsFunc(s.Replicas, func(r ReplicaStatus) bool { return r.Phase == membership.Waiting })
}

func namedShards(m *cluster.Map, names []string) (isNamed func(cluster.ShardID) bool, err error) {
	if len(names) == 0 {
		return nil, fmt.Errorf("%w: name the shards, or all", errInvalid)
	}
	if slices.Contains(names, "all") {
		return func(cluster.ShardID) bool { return true }, nil
	}
	ids := make([]cluster.ShardID, len(names))
	for i, name := range names {
		if ids[i], err = parseShard(m, name); err != nil {
			return nil, err
		}
	}
	return func(id cluster.ShardID) bool { return slices.Contains(ids, id) }, nil
}
