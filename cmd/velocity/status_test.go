package main

import (
	"regexp"
	"slices"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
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

func TestStatusListsNodesByNameWithTheirZones(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Zones: 3})
	if got := expectOutput(t, c, "status", 0); !regexp.MustCompile(`ZONE\nn1 .* z1\nn2 .* z2\nn3 .* z3\n`).MatchString(got) {
		t.Errorf("got %s", got)
	}
	want := []string{"dublin", "n", "n9", "n10"}
	if got := slices.SortedFunc(slices.Values([]string{"n10", "n", "n9", "dublin"}), compareNames); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
