// Package inline is the request path's counting: the resident records, and the workers that own them.
//
// The goal is that counting an event costs little more than the cache misses for its keys, and that a key which must wait
// holds up no other.
//
// # Invariants
//
//  1. Each key belongs to one worker, so records need no locks.
//  2. All workers take the same commands in the same order. So a read counts every row that was issued before it.
//  3. A key is resident and its record complete, or it is absent and the runs are complete for it. So a record is evicted only
//     once the runs have all its rows.
//  4. Whatever must wait, for a record or for an id's older copies, waits in a queue of its key's own. Later work on that key
//     waits behind it, and the other keys go on.
//
// # Design
//
// The loop gives the [WorkerPool] a [Command], which has some rows to count, read, or both. A router splits the rows into
// touches, one for each key of each row (router.go, touch.go). Each worker does its touches in groups, and prefetches a whole
// group's memory before it uses any (pipeline.go, table.go).
//
// A command has passed once every worker has been through it, and is complete once its queued touches are done too
// (queues.go). Its values grow meanwhile, so a frame's other calls needn't wait for one cold key (cold.go).
//
// Time is divided into epochs, and each record has the epoch of its last change. That tells when the runs have all its rows,
// and so when the sweep may evict it (sweep.go).
package inline
