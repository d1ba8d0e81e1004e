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

// AcceptRisk has those of the named shards that wait for proof resume without it. The name "all" stands for every shard.
func (c *Client) AcceptRisk(ctx context.Context, shards []string) (*AcceptRisk, error) {
	return fetch[AcceptRisk](ctx, c, http.MethodPost, acceptRiskPath+"?"+url.Values{"shard": shards}.Encode())
}

func (h *handler) acceptRisk(r *http.Request) (*AcceptRisk, error) {
	f := h.newFanout(h.Node.Map()) // unproven, since this ends outages
	isNamed, err := namedShards(f.m, r.URL.Query()["shard"])
	if err != nil {
		return nil, err
	}
	report := &AcceptRisk{Shards: []cluster.ShardID{}}
	for _, s := range h.status(r.Context()).AllShards() {
		if !isNamed(s.ID) || !s.WaitsForProof() {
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
