// Package replica is one node's copy of one shard.
//
// The goal is that any majority of a shard's replicas can store an event and give its exact counts, without waiting for a
// leader. That is possible because counting needs a set of events, and not an order. Raft orders the events just afterwards,
// into a log from which every count can be made again.
//
// # The way of a write
//
//  1. A coordinator sends the same frame of events to every replica. Each holds it, appends it to its node's write-ahead
//     log, and counts it (package serve).
//  2. The replica says SYNCED once the frame is on its disk. A majority of those replies acknowledges the events.
//  3. Its own counts may lack an event that only the other replicas stored. So replicas tell each other which frames they
//     hold, and one sends its values as exact once it has counted all that a majority held before this frame (package cover).
//  4. The leader proposes the held frames to Raft, in batches (package ordering). No request waits for that.
//  5. Every replica applies the entries (machine.go). A frame that it holds already isn't counted again.
//
// # Invariants
//
//  1. A replica serves only if it has every event that its seat has acknowledged. One that can't prove this takes its seat
//     again as a new replica would (package membership, and docs/membership.md).
//  2. An accepted write stays in the write-ahead log until this replica's shard log has it on disk. It outlasts a fault that
//     closes the replica's files.
//  3. The counts, and the state that is saved with the log, follow from the log's entries. So damaged counts are made again
//     from the log, and a damaged log is mended or copied from the peers (damage.go).
//  4. A log is deleted only once its events are known to be on a majority (kept.go).
//  5. A replica's core.Stage says which of its parts exist. A fault closes them, and the replica then opens again (lifecycle.go).
//
// # The parts
//
// A [Replica] only wires its parts together. Each is a package below this one:
//
//	core, waiters           what the parts have in common
//	entry, message          what the log and the replicas can say
//	raft, files, upkeep     the shard log: agreeing on it, opening and repairing it, and trimming and packing it
//	copying                 rebuilding a replica from its peers' files
//	membership              who the replicas are, who leads, and whether this one may serve
//	serve, cover, ordering  the request path: answering frames, knowing when values are exact, and logging the frames
//	delivery                getting events to their other shards, and taking in theirs
//	rollout, erasure        changing the feature definitions, and erasing identifiers
//	compare                 checking the counts against the other replicas'
//	inspect, explain        reading the log and the counts for operators
//
// The counts themselves are in package counters. The control shard's replicas use this same code, but have no counts:
// their log keeps the cluster map.
//
// A Replica belongs to its host's loop. It starts no goroutine and reads no clock but the host's, so a server and the
// simulator run the same code.
package replica
