package admin

import (
	"errors"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/space"
)

func TestAReplacementIsRefusedOnlyIfItSurelyLacksRoom(t *testing.T) {
	const size = 1 << 30
	holding := func(node string, phase membership.Phase, bytes int64) ReplicaStatus {
		return ReplicaStatus{Node: node, Status: replica.Status{Phase: phase, LogBytes: bytes}}
	}
	for name, c := range map[string]struct {
		edit    func(*Status)
		refused bool
	}{
		"a byte is lacking":      {func(*Status) {}, true},
		"it just fits":           {func(s *Status) { s.Nodes[1].DiskFreeBytes++ }, false},
		"it is under way":        {func(s *Status) { s.Nodes[0].Leaving = cluster.Removing }, false},
		"it has one shard":       {func(s *Status) { s.Shards[0].Replicas[2].Node = "new" }, false},
		"a kept log will go":     {func(s *Status) { s.Nodes[1].KeptLogs = []string{"0.1"} }, false},
		"it is in another zone":  {func(s *Status) { s.Nodes[1].Zone = "b" }, false},
		"the successor is down":  {func(s *Status) { s.Nodes[1].Up = false }, false},
		"one shard is elsewhere": {func(s *Status) { s.Shards[1].Seats = []string{"a", "b", "c"} }, false},
	} {
		s := &Status{Nodes: []NodeStatus{
			{Node: cluster.Node{Name: "old"}}, // which is dead
			{Node: cluster.Node{Name: "new"}, Up: true, Totals: Totals{DiskFreeBytes: 2*size + space.Reserve - 1}},
		}}
		for range 2 {
			s.Shards = append(s.Shards, ShardStatus{Seats: []string{"old", "a", "b"}, Replicas: []ReplicaStatus{
				holding("a", membership.Serving, 2*size), holding("b", membership.Serving, size), holding("c", membership.Joining, 1),
			}})
		}
		c.edit(s)
		if err := s.CheckRoomToReplace("old", "new"); errors.Is(err, control.ErrRefused) != c.refused {
			t.Errorf("if %s, the check gives %v", name, err)
		}
	}
}
