// Package counters keeps one replica's counts.
//
// It has three goals, which no single structure meets: to count an event and read its keys within microseconds, to keep
// windows that are far larger than RAM, and to notice its own mistakes. So three paths count the shard's log, and each
// has a range of its positions:
//
//	log:  1 ............. b ............... s ............. applied     held
//	      └─ exact runs ──┘└─ provisional ──┘└─ only in resident records ───┘
//	         recompute/       stream/           inline/
//
// The request path (inline) counts each row as it comes, in records that are resident in RAM. Every few seconds the stream
// sorts the newest rows into a run, which is a file of what they add to each record. That lets records leave RAM. Later the
// recompute works the run out again from the log on disk, which makes it exact, or replaces it if the stream was wrong.
// A shard's replicas take turns at that, and vouch for the result to each other.
//
// # Invariants
//
//  1. A count depends only on which events there are, and never on their order. So replicas agree without waiting for Raft.
//  2. Records add up: the record of a range of the log is the merge of the records of its parts.
//  3. The runs cover the log from its start without a gap, the exact ones first. A run's file never changes.
//  4. A resident record is the runs as they were when it was loaded, plus all that the request path has counted since.
//     Any other key's figures come from the runs alone, so a record is evicted only once the runs have all its rows.
//  5. The stream never passes a row that the request path has yet to count.
//  6. Background work that lags costs memory, and never changes a count. When the memory is used up, [Store.Full] says so,
//     and the replica declines writes.
//
// # How a replica uses it
//
// A [Store] ties the paths together. For a caller's write, the replica calls [Store.Count], which counts the rows and reads
// their keys in one touch. That is before the log has them, so [Store.Logged] says later which entry they went into.
// Rows that only the log brings go to [Store.CountBulk]. [Store.Applied] and [Store.Durable] say how far the log has come,
// and [Store.Tick] starts the background work that is due.
//
// A Store belongs to the loop, and does no heavy work there. Workers own the resident records, and jobs write the files.
// A job's files take effect when the catalog publishes them, one step at a time (catalog.go). The youngest runs may be held
// in RAM until their first merge (saving.go), and a restart then counts their rows again.
//
// # The packages below this one
//
//	record                     a key's buckets as bytes, the same in RAM and in runs
//	ids, judge, tiers          which copy of an event counts: the rule, the request path's index, and the files of older ids
//	inline, stream, recompute  the three paths
//	fold                       working out what some rows add to the runs, by sorting
//	runs, ribbon               the files of runs, and the filters that spare most reads of them
//	amend                      correcting runs for an erasure
//	carry                      the old rows that lifetime features still need
//	audit                      checking the counts against the log
//
// docs/counters.md explains more.
package counters
