// Package ingest hands rows in bulk to the shards that should have them: those of an import, a backfill, or a log that is handed back.
//
// The goal is that such rows arrive whole and soon, and take only what live requests leave over.
//
// # Invariants
//
//  1. An imported event goes to its other shards only once its home shard's log has it. That shard takes over the delivery if this
//     node stops, so an interrupted import leaves every event on all its keys or on none (importer.go).
//  2. An offer is repeated under one token until a leader has taken it or it is no longer wanted, and then ends in exactly one call (offers.go).
//
// # Design
//
// Rows pass through three stages:
//
//	a Split   divides events into lists of rows for each shard, in a job (split.go)
//	the pace  lets those lists out one at a time, at a rate that follows the node's traffic (pace.go)
//	offers    send each list to its shard, find the leader, and wait for its word (offers.go)
//
// An [Importer] has the last two, and belongs to the loop. The other end of an offer is package replica/delivery.
package ingest
