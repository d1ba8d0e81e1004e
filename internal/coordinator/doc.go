// Package coordinator sends events and reads to their shards' replicas, and makes answers of the replies.
//
// The goal is to store an event on a majority and return its exact counts in one round trip. No leader takes part, so the
// loss of any one replica costs no time. A busy Go client runs a [Coordinator] of its own, and every node runs some for
// its other callers.
//
// # Invariants
//
//  1. An event is reported as stored only if a majority of each of its shards has synced it.
//  2. It is reported as refused only if no replica can have accepted it. Any other outcome is unknown.
//  3. A value is ok only if a replica has sent it as covered (see package replica/cover), and the cluster map knows of no gap
//     in its window. Each value is one replica's. Those of several replicas are never added up.
//  4. A call ends once, by its deadline, with whatever is missing flagged. Its Done runs with no lock held.
//  5. Every sending of a call carries the same random marks. So a retry or a hedge is safe, and is never its own duplicate.
//
// # The life of a call
//
// A [Call] is one event or one read. It has a part for each shard that has one of its keys.
//
//  1. [Coordinator.Submit] offers the call to the gate. That starts it once its shards have room, or turns it away (admit.go).
//  2. If the event has an erased identifier, the shards are first asked when they saw its id (recall.go).
//  3. Each part becomes a row in a frame for its shard, and Config.Wake asks the owner to flush (send.go).
//  4. [Coordinator.Flush] sends each frame to all the shard's replicas (outbox.go). Calls that came together share frames,
//     since a frame costs a replica about as much as three rows. A small frame may go through a door, which is a node
//     that joins it with other coordinators' frames (doors.go, hedging.go).
//  5. [Coordinator.Receive] takes the replies. A part is resolved once it has covered values and, for a write, a majority's
//     syncs (receive.go, values.go). A part whose frame can no longer succeed is sent again (retry.go).
//  6. The call ends when all its parts are resolved, or its time is up. The coordinator then confirms the frame: it tells the
//     replicas which other shards may lack its events, and the shard delivers them there (frame.go).
//
// A coordinator saves nothing. If it dies with an event on only some shards, its frames stay unconfirmed, and those shards
// deliver the event to all its others.
//
// # The packages below this one
//
//	intake, jsonbody  checking, hashing and encoding what a caller sent
//	admission         the gate, which limits the calls in flight
//	hedge             when an answer counts as late
//	relay, gateway    having a node coordinate the calls of a quiet client
//	pool              the connections and threads that coordinators run on
//
// A Coordinator has no goroutines, sockets or clocks of its own. It gets them through its [Config], so the simulator runs the
// same code as a server. docs/architecture.md describes the replicas' side.
package coordinator
