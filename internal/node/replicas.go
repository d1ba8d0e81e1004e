package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/ordering"
	"example.com/velocity/internal/transport/wire"
)

const (
	shardsFolder  = "shards"
	controlFolder = "control"
	keptFolder    = "kept"
)

// A layout is a map and the replicas that the node has under it. It is replaced whole, so any thread may read its map.
type layout struct {
	*cluster.Map
	list    []*replica.Replica
	shards  []cluster.ShardID // of the list
	byShard map[cluster.ShardID]*replica.Replica

	indexed    sync.Once
	tombstones *event.Erasures
}

// erasures returns the erasures that the map names. A replica's own come by its log, which may be far behind.
func (l *layout) erasures(marker event.Marker) *event.Erasures {
	l.indexed.Do(func() { l.tombstones = l.Tombstones.Erasures(marker, 0, l.Features.ForTombstones()) })
	return l.tombstones
}

// replica returns the node's replica of a shard, or nil.
func (l *layout) replica(id cluster.ShardID) *replica.Replica { return l.byShard[id] }

func newLayout(m *cluster.Map, replicas []*replica.Replica) *layout {
	l := &layout{Map: m, list: replicas, byShard: map[cluster.ShardID]*replica.Replica{}}
	for _, r := range replicas {
		l.shards = append(l.shards, r.Shard())
		l.byShard[r.Shard()] = r
	}
	return l
}

func (n *Node) replicas() []*replica.Replica { return n.layout.Load().list }

// Replica returns the node's replica of a shard, or nil.
func (n *Node) Replica(id cluster.ShardID) *replica.Replica { return n.layout.Load().replica(id) }

// agreedTime returns the time if a majority of some shard has just confirmed this node's clock, and otherwise zero.
func (n *Node) agreedTime() int64 {
	for _, r := range n.replicas() {
		if agreed := r.AgreedTime(); agreed != 0 {
			return agreed
		}
	}
	return 0
}

func (n *Node) servesInMajority(id cluster.ShardID) bool {
	r := n.Replica(id)
	return r != nil && r.ServesInMajority()
}

// leaderOf returns zero unless this node has a replica of the shard that has seen a working leader lately.
func (n *Node) leaderOf(id cluster.ShardID) cluster.NodeID {
	if r := n.Replica(id); r != nil {
		return r.Leader()
	}
	return 0
}

// without returns a copy of the list that lacks r.
func without(list []*replica.Replica, r *replica.Replica) []*replica.Replica {
	return slices.DeleteFunc(slices.Clone(list), func(other *replica.Replica) bool { return other == r })
}

func folderOf(id cluster.ShardID) string {
	if id == cluster.Control {
		return controlFolder
	}
	return strconv.Itoa(int(id))
}

// newReplica takes over whatever the node holds of the shard, as after a restart.
func (n *Node) newReplica(id cluster.ShardID) *replica.Replica {
	c := &n.config
	r := replica.New(c.Host, replica.Config{
		Shard: id, Self: c.ID, Node: shardHost{n}, FS: c.FS, Dir: filepath.Join(c.Dir, shardsFolder, folderOf(id)),
		Witness: c.Witness, Folder: n.folder, Memory: n.memoryShare, RecomputeEvery: c.RecomputeEvery, LeavesKeys: c.LeavesKeys, Sizes: c.Sizes, Log: c.Log,
		Kept: n.kept, LongJob: c.LongJob, Pacer: n.pacer, Hasher: c.Hasher, Scheduled: n.disk.For, ReadSpare: n.disk.ReadSpare, Space: &n.space,
	})
	for _, former := range n.undeleted {
		if former.Shard() == id {
			n.undeleted = without(n.undeleted, former)
			for _, w := range former.Path().Orderer().Unsaved() {
				r.Path().Restore(w.Frame, w.After)
			}
		}
	}
	return r
}

// checkShardFolders refuses settings that lack a shard which has a folder, since the write-ahead log would let go of its writes.
func (n *Node) checkShardFolders(m *cluster.Map) error {
	folders, err := n.config.FS.List(filepath.Join(n.config.Dir, shardsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if unknown := unknownShards(m, folders); len(unknown) > 0 && m.Provisional() {
		return fmt.Errorf("it has lost its cluster map, and holds shard %d, which this node's settings lack: "+
			"start another node first, or give --shards as the cluster has them", unknown[0])
	}
	return nil
}

func unknownShards(m *cluster.Map, folders []string) (unknown []cluster.ShardID) {
	for _, folder := range folders {
		if id, err := strconv.ParseUint(folder, 10, 16); err == nil && m.Shard(cluster.ShardID(id)) == nil {
			unknown = append(unknown, cluster.ShardID(id))
		}
	}
	return unknown
}

// createReplicas makes a replica for each shard that the map puts here, and for each that has a folder and so may still be
// needed.
// It reports whether any had a folder. If so, the node has had a write-ahead log too, since that is made first.
func (n *Node) createReplicas(m *cluster.Map) (hadFolder bool, _ error) {
	dir := filepath.Join(n.config.Dir, shardsFolder)
	if err := n.config.FS.MkdirAll(dir); err != nil {
		return false, err
	}
	folders, err := n.config.FS.List(dir)
	if err != nil {
		return false, err
	}
	var replicas []*replica.Replica
	for id, placement := range m.AllShards() {
		if found := slices.Contains(folders, folderOf(id)); found || slices.Contains(placement.Nodes(), n.config.ID) && n.maps.Saved().Shard(id) != nil {
			replicas, hadFolder = append(replicas, n.newReplica(id)), hadFolder || found
		}
	}
	n.layout.Store(newLayout(m, replicas))
	for _, id := range unknownShards(m, folders) {
		n.addLeaver(n.newReplica(id))
	}
	return hadFolder, nil
}

// arrange moves to a map. The replicas that it adds start at the next tick, and those of retired shards stop at once.
func (n *Node) arrange(m *cluster.Map) {
	var replicas []*replica.Replica
	for _, r := range n.replicas() {
		if m.Shard(r.Shard()) == nil {
			defer n.retire(r) // under the new map
		} else {
			replicas = append(replicas, r)
		}
	}
	for id, placement := range m.AllShards() {
		if slices.Contains(placement.Nodes(), n.config.ID) && n.mayAdd(id) {
			replicas = append(replicas, n.newReplica(id))
		}
	}
	n.layout.Store(newLayout(m, replicas))
}

// mayAdd reports that a restart would know of a shard, and that the node has no replica of it, not even one that is being deleted.
func (n *Node) mayAdd(id cluster.ShardID) bool {
	return n.maps.Saved().Shard(id) != nil && n.Replica(id) == nil &&
		!slices.ContainsFunc(n.leaving, func(r *replica.Replica) bool { return r.Shard() == id })
}

// addAwaitedReplica adds an empty replica for a shard that waits to hear from this node. The shard releases it once it has resumed.
func (n *Node) addAwaitedReplica(id cluster.ShardID) {
	if l := n.layout.Load(); l.Shard(id) != nil && n.mayAdd(id) {
		n.layout.Store(newLayout(l.Map, append(slices.Clone(l.list), n.newReplica(id))))
	}
}

// AcceptRisk lets the local replica resume a shard without proof that it is complete.
func (n *Node) AcceptRisk(id cluster.ShardID) error {
	if n.Map().Provisional() { // it would found a second cluster
		return cluster.ErrProvisional
	} else if r := n.Replica(id); r != nil {
		return r.AcceptRisk()
	}
	return ErrNotHere
}

// shardHost is the node as its replicas see it.
type shardHost struct{ *Node }

func (n shardHost) DiskHealthy() bool                { return n.wal.Healthy() }
func (n shardHost) UndoneDefinitions() *feature.Set  { return n.maps.Undone() }
func (n shardHost) PurgeWAL()                        { n.wal.Purge() }
func (n shardHost) WALRefusal(size int) wire.Refusal { return n.wal.Refusal(size) }

func (n shardHost) AppendWAL(id cluster.ShardID, w *ordering.Write) uint64 {
	return n.wal.Append(id, w)
}
