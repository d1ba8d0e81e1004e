package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// A shard whose disks are all empty is new, or has lost everything. Only the cluster map can tell which, and a node with an
// empty disk makes the first map again from its settings. So it asks the nodes that this map names, and listens for the others,
// which keep calling (calls.go). If their call comes only after a second cluster was founded, that one stops answering.

const (
	// listenFor is how long a node waits to be called by nodes that its first map doesn't name. They dial every 100 ms.
	listenFor = 400 * time.Millisecond
	// claimedFor is how long another cluster's call stops a node.
	claimedFor = 5 * time.Second
)

// founding is what a node has heard since it started. Other threads use it too.
type founding struct {
	since        time.Duration // when it started
	newestMap    atomic.Uint64 // the latest version that a peer has
	control      atomic.Bool   // that the control shard has a leader
	senders      sync.Map      // of cluster.NodeID
	claimedUntil atomic.Int64  // a time.Duration
}

// NoteMapVersion says that another node of the cluster has this version, so that this one founds nothing on an older map.
func (n *Node) NoteMapVersion(version uint64) {
	newest := &n.founding.newestMap
	for seen := newest.Load(); seen < version && !newest.CompareAndSwap(seen, version); {
		seen = newest.Load()
	}
}

// NoteClaim says that another cluster with this one's name and secret has this node as a member, and nodes that this one lacks.
// This cluster may then have been founded by mistake, and count from zero.
func (n *Node) NoteClaim() { n.founding.claimedUntil.Store(int64(n.config.Host.Now() + claimedFor)) }

func (n *Node) claimed(now time.Duration) bool { return int64(now) < n.founding.claimedUntil.Load() }

// awaitsMap reports that the node has only its settings, and may yet be told of its cluster. It takes part in nothing meanwhile.
func (n *Node) awaitsMap() bool {
	f, m := &n.founding, n.Map()
	return m.Provisional() && (n.config.Host.Now()-f.since < listenFor || m.Version < f.newestMap.Load())
}

func (n *Node) noteSender(from cluster.NodeID, mapVersion uint64) {
	f, m := &n.founding, n.Map()
	if mapVersion > m.Version {
		n.NoteMapVersion(mapVersion)
	}
	if m.Founded {
		return
	}
	if mapVersion > m.Version {
		n.shareMap(from) // like any frame, it gets the newer map back
	}
	f.senders.Store(from, nil)
}

// KnownNew has the control shard ask every other node, and the other shards ask the control shard.
func (n shardHost) KnownNew(id cluster.ShardID) bool {
	f, m := &n.founding, n.Map()
	asked := f.control.Load()
	if id == cluster.Control {
		asked = !n.awaitsMap() && !slices.ContainsFunc(m.Nodes, func(other cluster.Node) bool {
			_, heard := f.senders.Load(other.ID)
			return !heard && other.ID != n.config.ID
		})
	}
	return asked && !m.Founded && m.Version >= f.newestMap.Load()
}
