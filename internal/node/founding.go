package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// A shard whose disks are all empty is new, or has lost everything. Only the cluster map can tell which, and a node with an
// empty disk makes the first map again from its settings. So it asks nodes that may remember a later one.

// listenFor is how long a node waits to be called by nodes that its first map doesn't name. They dial every 100 ms.
const listenFor = 400 * time.Millisecond

// founding is what a node has heard since it started. Replicas' jobs read it too.
type founding struct {
	since     time.Duration // when it started
	newestMap atomic.Uint64 // the latest version that a peer has
	control   atomic.Bool   // that the control shard has a leader
	senders   sync.Map      // of cluster.NodeID
}

// NoteMapVersion says that another node of the cluster has this version, so that this one founds nothing on an older map.
func (n *Node) NoteMapVersion(version uint64) {
	newest := &n.founding.newestMap
	for seen := newest.Load(); seen < version && !newest.CompareAndSwap(seen, version); {
		seen = newest.Load()
	}
}

func (n *Node) noteSender(from cluster.NodeID, mapVersion uint64) {
	f, m := &n.founding, n.Map()
	if m.Founded {
		return
	}
	n.NoteMapVersion(mapVersion)
	if mapVersion > m.Version {
		n.shareMap(from) // like any frame, it gets the newer map back
	}
	f.senders.Store(from, nil)
}

// KnownNew has the control shard ask every other node, and the other shards ask the control shard.
func (n shardHost) KnownNew(id cluster.ShardID) bool {
	f, m := &n.founding, n.Map()
	asked := f.control.Load() && !m.Provisional()
	if id == cluster.Control {
		asked = n.config.Host.Now()-f.since > listenFor && !slices.ContainsFunc(m.Nodes, func(other cluster.Node) bool {
			_, heard := f.senders.Load(other.ID)
			return !heard && other.ID != n.config.ID
		})
	}
	return asked && !m.Founded && m.Version >= f.newestMap.Load()
}
