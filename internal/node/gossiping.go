package node

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node/gossip"
	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/trust"
)

// startGossip follows the replay of the write-ahead log, during which nobody was heard.
func (n *Node) startGossip(observer *observing.Observer) {
	n.calls = gossip.NewCalls(n.gossipConfig(), &n.maps, n.uptime)
	n.observers = gossip.NewObservers(n.gossipConfig(), n.calls, gossipHost{shardHost{n}}, n.folder, observer)
}

func (n *Node) gossipConfig() gossip.Config {
	return gossip.Config{Self: n.config.ID, Host: n.config.Host, Map: n.Map, Mail: n.mail}
}

// gossipHost is the node as its gossip sees it.
type gossipHost struct{ shardHost }

func (n gossipHost) Shards() []cluster.ShardID { return n.layout.Load().shards }

func (n gossipHost) ServesInMajority(id cluster.ShardID) bool { return n.servesInMajority(id) }

func (n gossipHost) LogShortfall(id cluster.ShardID, r trust.Resume) { n.Replica(id).LogShortfall(r) }

func (n shardHost) AwaitsObservers(id cluster.ShardID) bool { return n.observers.Awaited(id) }

func (n shardHost) MissingObservers(id cluster.ShardID) []cluster.NodeID {
	return n.observers.Missing(id)
}

// extendUptime goes by the shards that answer callers. Nodes agree on the time long before, as while they wait for a missing one.
func (n *Node) extendUptime() {
	answers := func(r *replica.Replica) bool { return r.Shard() != cluster.Control && r.ServesInMajority() }
	if now := n.agreedTime(); now != 0 && slices.ContainsFunc(n.replicas(), answers) {
		n.uptime.Extend(now)
	}
}

// NoteRemoved says that a member with a later map doesn't have this node in it.
func (n *Node) NoteRemoved() { n.calls.NoteRemoved() }

// Removed reports that the node is no longer a member. Its map is then out of date for good.
func (n *Node) Removed() bool { return n.calls.Removed() }

// JustStarted reports that members of the node's cluster may be running, and have yet to call it.
func (o Operator) JustStarted() bool { return o.node.calls.JustStarted() }

// Uptime returns the zero value unless the node has lately heard of some shard's majority.
func (o Operator) Uptime() region.Uptime { return host.Await(o.loop(), o.node.uptime.Present) }

// NoteLook is that of the cluster's Uptime, on every node that this one reaches.
func (o Operator) NoteLook(backup string, at int64) {
	host.Await(o.loop(), func() any {
		o.node.uptime.NoteLook(backup, at)
		return nil
	})
}
