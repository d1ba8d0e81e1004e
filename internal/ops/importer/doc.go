// Package importer loads files of past events into a cluster.
//
// The goal is that a row counts exactly as it would have if it had been sent live, and that the user learns of every row that
// doesn't. An import can't be undone, so input that could mean two things is refused, and never guessed at.
//
// # Invariants
//
//  1. Rows are checked, hashed and encoded by the same code as live events, in package coordinator/intake (encode.go).
//  2. Each row is counted in the [Totals] once: as loaded, expired, rejected, or of a type that is left out.
//  3. The totals, the rejects file and the checkpoint describe the same prefix of the input, all of which the cluster has
//     acknowledged (ledger.go).
//  4. Sending an event twice changes no count. So retrying a batch, or resuming from a checkpoint, needs no further care.
//  5. The cluster is told what the import leaves out, such as rows that have expired, and flags the values that need them
//     (gapnotes.go). It hears that an export is being restored before it gets any of that export's rows (announce.go).
//  6. An import marks the history complete only if the user asked for that, no row had a problem, and the cluster has confirmed
//     that it still has the rows (finish.go).
//
// # The steps of [Run]
//
//  1. It gets the cluster's definitions, and checks every file's header (input.go).
//  2. A survey reads the input before anything is loaded. It looks for what a single row can't show: one amount of 19.99 means
//     that another row's 500 is no number of cents either (survey.go).
//  3. One goroutine reads the files, and makes a job of each batch of rows.
//  4. Workers encode and send the jobs, in any order. Before it sends, each job takes a turn at the announcer, in the order of
//     the files. So a row that may be a joined file's header stops the rows below it (suspect.go).
//  5. The finished jobs are entered in the ledger, again in the order of the files. The ledger saves a checkpoint about once a
//     second.
//  6. At the end, the cluster is asked whether it may have lost rows meanwhile, as by an accepted risk, and is told the result.
//
// A [Scan] reads files in the same way without a cluster. A [Loader] stores events for a program that keeps running while the
// features change. Package ops/formats/source reads the file formats, and docs/import-export.md is the user's guide.
package importer
