package admin

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/membership"
)

// FreeBytes implements control.Health. It doesn't know for a node with a kept log, since that log will go.
func (s *Status) FreeBytes(id cluster.NodeID) (free int64, known bool) {
	n := s.node(id)
	return n.DiskFreeBytes, n.Up && len(n.KeptLogs) == 0
}

// ShardBytes implements control.Health.
func (s *Status) ShardBytes(id cluster.ShardID) (least int64) {
	for _, r := range s.replicasOf(id) {
		if size := r.Bytes(); r.Phase == membership.Serving && (least == 0 || size < least) {
			least = size
		}
	}
	return least
}

// MostSeats implements control.Survey.
func (s *Status) MostSeats(id cluster.NodeID) int { return s.node(id).mostSeats }

// TakenAt implements control.Survey.
func (s *Status) TakenAt() int64 { return s.takenAt }

// node returns the zero value if there is no such node.
func (s *Status) node(id cluster.NodeID) NodeStatus {
	if i := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.ID == id }); i >= 0 {
		return s.Nodes[i]
	}
	return NodeStatus{}
}

func (s *Status) replicasOf(id cluster.ShardID) []ReplicaStatus {
	if id == cluster.Control {
		return s.Control.Replicas
	} else if i := slices.IndexFunc(s.Shards, func(each ShardStatus) bool { return each.ID == id }); i >= 0 {
		return s.Shards[i].Replicas
	}
	return nil
}
