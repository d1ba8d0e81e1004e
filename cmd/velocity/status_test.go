package main

import (
	"slices"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

func TestStatusSaysWhatAServingReplicaOfAWholeShardWaitsFor(t *testing.T) {
	sound := admin.ReplicaStatus{Node: "n1", Status: replica.Status{Phase: membership.Serving}}
	damaged := admin.ReplicaStatus{Node: "n1", Status: replica.Status{Phase: membership.Serving, WaitingFor: "a repair"}}
	moving := admin.ReplicaStatus{Node: "n2", Status: replica.Status{Phase: membership.Joining, WaitingFor: "a seat"}}
	seats := []string{"n1"}
	got := troubledShards([]admin.ShardStatus{
		{ID: 0, State: admin.Whole, Seats: seats, Replicas: []admin.ReplicaStatus{sound, moving}},
		{ID: 1, State: admin.Whole, Seats: seats, Replicas: []admin.ReplicaStatus{damaged}},
		{ID: 2, State: admin.Unavailable, Seats: seats},
	})
	if want := []string{"Shard 1: ok (n1 waits for a repair)", "Shard 2: unavailable (n1 is down)"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
