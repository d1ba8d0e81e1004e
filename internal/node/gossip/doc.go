// Package gossip is what nodes tell each other directly, so that it is known even while the control shard has no majority.
//
// It has three parts, which share the map's list of members as a ring:
//
//	Calls      each member calls the next few, so that a node which knows none of the present members still gets the map
//	Uptime     for how long the cluster has never been down, and so whether its standby may have taken over meanwhile
//	Observers  nodes outside a shard remember how far its logs were saved, so that older copies of its disks are noticed
//
// # Invariants
//
//  1. A node answers a call only if it has the caller's map. A caller sends its map to whoever doesn't answer.
//  2. Uptime is kept only in memory, and travels with every call and answer. So it outlasts a restart of some nodes, but not of all.
//  3. While all nodes answer, each calls two and has a few observers, however large the cluster is.
//
// Any message may be lost, and is repeated. Everything here belongs to the loop, unless its comment says otherwise.
// What an observer stores, and when a node tells it, is in package node/observing.
package gossip

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/platform/host"
)

// Config connects each part to its node.
type Config struct {
	Self cluster.NodeID
	Host host.Loop
	Map  func() *cluster.Map
	Mail peer.Mail
}
