// Package node runs one machine's replicas, and what they share: the write-ahead log, the cluster map and the links to peers.
//
// The goal is that many shards cost a machine little more than one does. One sync of the write-ahead log serves the writes
// of all its replicas, and their messages to a peer travel together.
//
// # Invariants
//
//  1. A [Node] and its replicas belong to one thread, the host's loop, so their protocol state needs no locks. Slow work runs
//     in jobs, which post their results back. Other threads may use only the calls that Node lists, and its [Operator].
//  2. The node takes only a map that follows its own. If a peer's map is from another history of the cluster, the node
//     answers nothing until its own map flags every value (forks.go).
//  3. The map says which replicas the node should have, but only a shard can say that one is no longer needed. So a replica
//     whose seat has moved stays until its shard has released it, or the whole shard is retired (leaving.go).
//  4. A log that a replica has given up is deleted only once its events are known to be on a majority (handback.go).
//  5. Nodes with empty folders can't tell a new cluster from one that has lost its disks. So only an operator founds a
//     cluster (founding.go).
//
// # What drives it
//
// [Open] reads the stored map, makes the replicas, and gives each its writes from the write-ahead log. From then on, the node
// acts on these:
//
//	a coordinator's frame  a [Session] hands it to the shard's replica, or to the shard's door (session.go, doors.go)
//	a peer's frame         [Node.Receive] decodes it, and posts its messages to the loop (peers.go, outbox.go)
//	an operator's call     the [Operator] posts it to the loop, and waits (operator.go)
//	the tick               each replica and each part of the node does what is due (node.go)
//
// # How the map spreads
//
// Every frame carries the version of its sender's map, and a sender that is behind gets the newer map back (maps.go). Each
// node also reports to a seat of the control shard, whose leader plans the next map from those reports (controlagent.go).
// A node that was away for long may know none of the present members, so members also call each other in turn (calls.go).
//
// # The packages below this one
//
//	writelog   the write-ahead log, as the replicas use it
//	door       joining many coordinators' small frames
//	observing  remembering how far other nodes' logs were saved
//
// A Node has no goroutines, sockets or clocks of its own. Package server supplies real ones, and the simulator its own.
package node
