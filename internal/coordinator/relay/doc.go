// Package relay has a node coordinate a quiet caller's calls, which then share frames with other callers'.
//
// A caller that coordinates its own calls sends a frame to every replica of every shard that a call needs. If its calls come
// one at a time, that costs the cluster about ten times the packets. So a quiet caller sends each call to one node, its
// gateway. The goal is that this doesn't make the caller depend on that node.
//
// A [Relay] is the caller's end, and a [Desk] is the node's. Neither has goroutines, sockets or clocks of its own.
//
// # Invariants
//
//  1. Every send of a call has the same marks. So it can go to a second node, and isn't reported as its own duplicate.
//  2. A call ends with the first whole answer, which is one from a majority of each of its shards. Failing that, it ends with
//     the best answer that came.
//  3. An event is reported as refused only if every send of it was.
//
// # Design
//
//	errand.go     one call's sends, and when to send, wait or end
//	hedging.go    sending a late call to another node, within a budget
//	trial.go      leaving a node whose answers are flagged, and finding out when it is well again
//	order.go      which nodes a caller prefers, with nodes.go
//	gathering.go  meeting other callers on few gateways, so that frames are full
//	rations.go    sending an overloaded node only the share of calls that it asks for
//	desk.go       the node's end
//
// journal/quiet-callers.md and journal/hedging.md have the measurements.
package relay
