package node

import (
	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// openMaps returns the map to start from.
func (n *Node) openMaps() (*cluster.Map, error) {
	c := &n.config
	return n.maps.Open(maps.Config{
		Self: c.ID, Node: mapHost{shardHost{n}}, Host: c.Host, FS: c.FS, Dir: c.Dir, Mail: n.mail, Log: c.Log, Changed: c.MapChanged, Halt: c.Halt,
	}, c.Map)
}

// mapHost is the node as the keeper of its map sees it.
type mapHost struct{ shardHost }

func (n mapHost) Arrange(m *cluster.Map)           { n.arrange(m) }
func (n mapHost) Closed() bool                     { return n.closed }
func (n mapHost) CheckFolder(m *cluster.Map) error { return n.checkShardFolders(m) }
func (n mapHost) LabelFolder(m *cluster.Map) error { return n.wal.LabelFolder(m) }

func (n shardHost) MapCommitted(encoded []byte, tombstones event.Sequence) {
	n.maps.TakeCommitted(encoded, tombstones)
}

func (n shardHost) KnownNew(id cluster.ShardID) bool { return n.maps.Founding.KnownNew(n.Map(), id) }

// StoredMap returns the map in a node's folder, or nil if it has none that is whole.
func StoredMap(files vfs.FS, dir string) (*cluster.Map, error) { return maps.Stored(files, dir) }

// AllowFounding lets the control shard start from empty disks, until the node finds a cluster or stops. Any thread may call it.
func (n *Node) AllowFounding() {
	if n.maps.Founding.Allow() {
		n.config.Log.Info("founding a new cluster")
	}
}

// AllowFounding is the Node's.
func (o Operator) AllowFounding() { o.node.AllowFounding() }

// FoundAs says what the cluster is to be, if this node is the one to draw its id.
func (o Operator) FoundAs(f control.Founding) { o.node.controlAgent.foundAs.Store(&f) }

// HasBelonged reports whether the node knows of its cluster, or its folder has anything of one.
func (o Operator) HasBelonged() (bool, error) {
	if !o.Map().Provisional() || o.node.maps.AwaitsMap() {
		return true, nil
	}
	return hasBelonged(o.node.config.FS, o.node.config.Dir)
}

// HearMap takes a map that a node has sent to this one's coordinators, as if it had come from a peer. Any thread may call it.
func (n *Node) HearMap(from cluster.NodeID, m *cluster.Map) {
	n.config.Host.After(0, func() { n.maps.ReceiveMap(from, m) })
}

// NoteMapVersion says that another node of the cluster has this version, so that this one founds nothing on an older map.
func (n *Node) NoteMapVersion(version uint64) { n.maps.Founding.NoteMapVersion(version) }

// NoteRival says that another cluster with this one's name and secret has this node as a member. The node answers nothing for a while.
func (n *Node) NoteRival() { n.maps.Founding.NoteRival(n.config.Host.Now()) }

// NoteFork says that a link was refused, at either end, because the named node's map is forked from this one's.
func (n *Node) NoteFork(name string) { n.config.Host.After(0, func() { n.maps.Forks.Meet(name) }) }

// ForksMet counts the times that the node has begun to meet a fork. A link that is older than the last may lead to the other side.
func (n *Node) ForksMet() uint64 { return n.maps.Forks.Meetings() }

// ProposeMap tries once to make m the next map. It takes effect only if no other map of its version did first.
func (n *Node) ProposeMap(m *cluster.Map) error {
	h, control := n.config.Host, n.Replica(cluster.Control)
	if control == nil {
		return ErrNotHere
	}
	h.Go(host.Urgent, func() {
		stamped := m.Stamped()
		encoded := stamped.Encode()
		h.After(0, func() {
			if control.TakesMapAfter(n.Map()) {
				control.ProposeMap(stamped, encoded)
			}
		})
	})
	return nil
}
