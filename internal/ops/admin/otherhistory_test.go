package admin

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

func TestAShardWhoseSeatsWaitIsUnavailableThoughFormerOnesServe(t *testing.T) {
	m := &cluster.Map{Nodes: []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}, Control: cluster.Shard{Seats: []cluster.NodeID{1, 2, 3}}}
	var replicas []ReplicaStatus
	for i, phase := range []membership.Phase{membership.Waiting, membership.Waiting, membership.Waiting, membership.Serving, membership.Serving} {
		replicas = append(replicas, ReplicaStatus{NodeID: m.Nodes[i].ID, Status: replica.Status{Phase: phase}})
	}
	if s := describeShard(m, cluster.Control, replicas); !s.WaitsForProof() {
		t.Errorf("it is %s, so accept-risk passes it over", s.State)
	}
}
