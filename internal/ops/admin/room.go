package admin

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/space"
)

// CheckRoomToReplace refuses a successor whose disk surely can't take a node's seats.
// A replacement that is under way passes, and so does one that the status can't judge.
func (s *Status) CheckRoomToReplace(name, with string) error {
	leaver, heir := s.nodeNamed(name), s.nodeNamed(with)
	if leaver.Leaving != cluster.Staying || !heir.Up || heir.Zone != leaver.Zone || len(heir.KeptLogs) > 0 {
		return nil
	}
	var needed int64
	for _, shard := range s.Shards {
		hasBegun := slices.ContainsFunc(shard.Replicas, func(r ReplicaStatus) bool { return r.Node == with })
		if slices.Contains(shard.Seats, name) && !hasBegun {
			needed += shard.leastBytes()
		}
	}
	if needed == 0 || needed+space.Reserve <= heir.DiskFreeBytes {
		return nil
	}
	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	return fmt.Errorf("%w: the shards of %s take %s, and a node keeps %s free, but %s has only %s; give it a larger disk",
		control.ErrRefused, name, size(needed), size(space.Reserve), with, size(heir.DiskFreeBytes))
}

// nodeNamed returns the zero value if there is no such node.
func (s *Status) nodeNamed(name string) NodeStatus {
	if i := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Name == name }); i >= 0 {
		return s.Nodes[i]
	}
	return NodeStatus{}
}

// leastBytes returns the size on disk of the smallest replica that serves, or zero if none does.
func (s ShardStatus) leastBytes() (least int64) {
	for _, r := range s.Replicas {
		if size := r.LogBytes + r.Counts.DiskBytes; r.Phase == membership.Serving && (least == 0 || size < least) {
			least = size
		}
	}
	return least
}
