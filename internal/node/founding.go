package node

import (
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/cluster"
)

// A shard whose disks are all empty is new, or has lost everything. Only the cluster map can tell which, and a node with an
// empty disk makes the first map again from its settings. So it asks nodes that may remember a later one.

// founding is what a node has heard since it started.
type founding struct {
	newestMap atomic.Uint64 // the latest version that a peer has
	outsider  atomic.Bool   // from a node without a control seat
	control   atomic.Bool   // that the control shard has a leader
}

func (n *Node) noteSender(from cluster.NodeID, mapVersion uint64) {
	f, m := &n.founding, n.Map()
	if m.Founded {
		return
	}
	for seen := f.newestMap.Load(); seen < mapVersion && !f.newestMap.CompareAndSwap(seen, mapVersion); {
		seen = f.newestMap.Load()
	}
	if mapVersion > m.Version {
		n.shareMap(from) // like any frame, it gets the newer map back
	}
	if !slices.Contains(m.Control.Seats, from) {
		f.outsider.Store(true)
	}
}

// KnownNew has the control shard ask the nodes outside it, and the other shards ask the control shard.
func (n shardHost) KnownNew(id cluster.ShardID) bool {
	f, m := &n.founding, n.Map()
	asked := f.control.Load()
	if id == cluster.Control {
		asked = f.outsider.Load() || len(m.Nodes) == len(m.Control.Seats)
	}
	return asked && !m.Founded && m.Version >= f.newestMap.Load()
}
