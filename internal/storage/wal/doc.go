// Package wal is a node's write-ahead log. Every write waits for it, so the goal is that a record costs one write to the disk,
// shared with all that came at about the same time.
//
// # Invariants
//
//  1. A position counts the record bytes before it, over the log's whole life. Config.Synced reports a position only once
//     every record before it is durable.
//  2. A record outlives its process from the moment that it is appended, since it waits for the disk in the witness's shared
//     memory. If one is lost all the same, the next [Open] says so.
//  3. After a failed write the log stays stopped. Nobody knows what the disk holds then, so its owner must close it and open
//     it again.
//
// # Design
//
// Records gather in a group, which one write makes durable. There are two groups: one fills while the other is being written.
// So a lone record leaves at once, and groups grow by themselves under load (flush.go).
//
// Files are written in full before use, and reused once their records have been released. So a group's sync changes no file
// system metadata (prepare.go).
//
// A [Log] belongs to the loop. docs/formats/wal.md has the layout.
package wal
