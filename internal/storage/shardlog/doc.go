// Package shardlog is one replica's Raft log, which is also its archive of events.
//
// A usual Raft log is cut short after each snapshot. This one keeps months of events, since every count is made from them.
// So it must take small appends cheaply, open quickly however long it is, and keep old entries in little space.
//
// # Invariants
//
//  1. [Log.Append] stores entries and a [State] in one atomic, durable step. After a crash the log has both or neither.
//  2. The entries are consecutive from [Log.First] to [Log.Last]. An append never replaces one that is committed.
//  3. The manifest says which files are the log, and is replaced atomically. A listed file that is missing is damage, and a
//     file that isn't listed is a leftover.
//  4. No entry is read without a check of its checksum. Only an interrupted last append is cut off. Any other flaw is
//     reported as damage, and the replica mends it from its peers (mend.go).
//  5. After a failed write or sync, every change fails until the log is opened again, since nobody knows what the disk holds.
//     A call that only breaks a rule gets [ErrRefused], and changes nothing.
//
// # The life of a file
//
//	active   Each append adds one batch, in compressed pieces that can be read alone (append.go).
//	full     Once it is large or old enough, it gets an index of its pieces, and the next file begins.
//	sealed   A file with much padding, or with entries that a new leader overwrote, is written again without them (seal.go).
//	segment  Old files are packed into segments, which are smaller, far fewer, and can be searched by key (pack.go, find.go).
//	         A busy log's files are small enough as they are, and only get an index of keys (join.go, parts.go).
//	gone     [Log.Expire] drops the oldest files whole (drop.go).
//
// [Open] reads the manifest and the active file, and none of the older entries. The [Archive] does the work on full files.
// It changes none in place: it writes a replacement, and lists that in the manifest. Erasures (rewrite.go) and a lean log's
// pruning (prune.go) edit old entries in the same way. What an entry holds is known only to the owner's [Codec].
//
// # Readers
//
// A view describes the log at one moment, and never changes. A change holds the lock, edits a copy of the view, and publishes
// the copy once the disk has the change. So a reader never waits for an append. If its file is replaced under it, it takes
// the newest view and goes on from the same entry (scan.go).
//
// docs/formats/shard-log.md has the layout, and journal/shard-log.md the measurements.
package shardlog
