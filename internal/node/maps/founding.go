package maps

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// Nodes whose disks are all empty are new, or have lost everything. They can't tell which, so only an operator founds a cluster:
//
//  1. `velocity init` finds that no node has belonged to a cluster, and allows the founding.
//  2. The control shard starts from empty disks, and its leader draws the cluster's id.
//  3. The other shards start from empty disks.
//  4. The map says Founded. From then on nodes take requests, and only a shard that it lists as Founding starts from empty disks.

// rivalStopsFor is how long another cluster's call stops a node.
const rivalStopsFor = 5 * time.Second

// Founding is what a node has heard about that since it started. Any thread may use it.
type Founding struct {
	allowed    atomic.Bool   // by an operator
	newestMap  atomic.Uint64 // the latest version that a peer has
	control    atomic.Bool   // that the control shard has a leader
	rivalUntil atomic.Int64  // a time.Duration
}

// Allow lets the control shard start from empty disks, until the node finds a cluster or stops. It reports whether that is news.
func (f *Founding) Allow() bool { return !f.allowed.Swap(true) }

// Allowed reports whether Allow has been called.
func (f *Founding) Allowed() bool { return f.allowed.Load() }

// NoteControlLeader says that the control shard has a leader.
func (f *Founding) NoteControlLeader() { f.control.Store(true) }

// NoteMapVersion says that another node of the cluster has this version, so that this one founds nothing on an older map.
func (f *Founding) NoteMapVersion(version uint64) {
	for seen := f.newestMap.Load(); seen < version && !f.newestMap.CompareAndSwap(seen, version); {
		seen = f.newestMap.Load()
	}
}

// NoteRival says that another cluster with this one's name and secret has this node as a member, and nodes that this one lacks.
// This cluster may then have been founded by mistake, and count from zero.
func (f *Founding) NoteRival(now time.Duration) { f.rivalUntil.Store(int64(now + rivalStopsFor)) }

// HasRival reports whether one was noted lately.
func (f *Founding) HasRival(now time.Duration) bool { return int64(now) < f.rivalUntil.Load() }

// KnownNew reports that a shard may start from empty disks. The control shard waits for an operator, and the others for the control shard.
func (f *Founding) KnownNew(m *cluster.Map, id cluster.ShardID) bool {
	allowed := f.control.Load()
	if id == cluster.Control {
		allowed = f.allowed.Load() && m.Provisional()
	}
	return allowed && (!m.Founded || m.IsFounding(id)) && m.Version >= f.newestMap.Load()
}
