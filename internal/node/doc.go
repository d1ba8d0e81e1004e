// Package node runs one machine's replicas, and what they share: the write-ahead log, the cluster map and the links to peers.
//
// The goal is that many shards cost a machine little more than one does. One sync of the write-ahead log serves the writes
// of all its replicas, and their messages to a peer travel together.
//
// # Invariants
//
//  1. A [Node] and its replicas belong to one thread, the host's loop, so their protocol state needs no locks. Slow work runs
//     in jobs, which post their results back. Other threads may use only the calls that Node lists, and its [Operator].
//  2. The map says which replicas the node should have, but only a shard can say that one is no longer needed. So a replica
//     whose seat has moved stays until its shard has released it, or the whole shard is retired (leaving.go).
//  3. A log that a replica has given up is deleted only once its events are known to be on a majority (handback.go).
//
// # What drives it
//
// [Open] reads the stored map, makes the replicas, and gives each its writes from the write-ahead log. From then on, the node
// acts on these:
//
//	a coordinator's frame  a [Session] hands it to the shard's replica, or to the shard's door (session.go, doors.go)
//	a peer's frame         [Node.Receive] decodes it, and posts its messages to the loop (peers.go)
//	an operator's call     the [Operator] posts it to the loop, and waits (operator.go)
//	the tick               each replica and each part of the node does what is due (node.go)
//
// Each node also reports to a seat of the control shard, whose leader plans the next map from those reports (controlagent.go).
//
// # The packages below this one
//
// Each owns its data and knows nothing of a Node, so it can be tested alone. One that talks to peers handles its own kinds of message.
//
//	maps       choosing, saving and spreading the cluster map; founding and forks (wired up in mapping.go)
//	ingest     handing imported and backfilled rows to their shards, at a pace (importing.go)
//	gossip     calls between members, the cluster's uptime, and observers (gossiping.go)
//	observing  what an observer remembers of other nodes' logs
//	peer       the frames in which those messages travel
//	writelog   the write-ahead log, as the replicas use it
//	door       joining many coordinators' small frames
//	traffic    counts and times of the calls that were served
//
// A Node has no goroutines, sockets or clocks of its own. Package server supplies real ones, and the simulator its own.
package node
