// Package admission is a caller's one rule against overload: a call leaves once each shard that it needs has room for it,
// unless it could no longer be answered by its deadline.
//
// The goal is that an overloaded cluster goes on answering in time as many calls as it can, and refuses the rest quickly.
// Without a limit, calls would queue at the replicas until every answer came too late.
//
// # Design
//
// A [Gate] has a [Flow] for each [Route], which is one caller's reads of a shard, or its writes. So neither a slow shard, nor
// one token's flood, nor writes that a shard declines hold back any other call. A flow has these parts:
//
//	window    how many calls may be in flight; it shrinks when answers are late or declined (window.go)
//	gauge     how long the shard's answers should take (gauge.go)
//	lines     the calls that wait for room, in one line for each kind (line.go, flow.go)
//	rationer  the share of a line's calls that relaying callers should send at all (ration.go)
//
// A kind is the calls with the same event type and class of timeout. The gate learns each kind's usual rate (demand.go), and
// serves first the line whose kind has grown least. So a flood of logins doesn't hold up payments.
//
// A relaying caller keeps to a node's rations with a [Throttle].
//
// A Gate has no lock of its own. journal/deadlines.md has the reasons and the measurements.
package admission
