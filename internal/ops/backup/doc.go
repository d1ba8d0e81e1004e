// Package backup copies what a cluster has logged to a folder or to S3, and loads it into another cluster.
//
// The goal is that a second region can follow a few seconds behind, and that a restored cluster flags whatever it may lack.
// A backup holds events, and no counts or nodes' files. So a cluster of any size can load it, and since an id counts only once,
// loading an event twice does no harm. Most of the recovery from a failure is therefore to do the step again.
//
// # Invariants
//
//  1. A backup is a manifest, and the files that it names with their hashes. Those files never change. They are written before
//     the manifest that names them, so a writer that is killed leaves the last backup whole.
//  2. The manifest is replaced only if it is still the one that its writer read. Of two writers, one stops.
//  3. The commands save nothing locally. The manifest says how far each shard's log has been copied, and the restoring
//     cluster's map says which round it has loaded. Either command may be killed, and run again on any machine.
//  4. A position in a log holds for only one history of that log. If the cluster has gone back, or has accepted a risk, the
//     logs are read again from their start (positions.go, rollback.go).
//  5. A restore first has the cluster flag what it lacks, then loads the erasures, and then the events. So no value is ok too
//     early, and no erased identifier is stored.
//  6. A backup never holds the hashing secret, only its fingerprint.
//
// # Writing
//
// A [Writer] works in rounds (round.go). A round reads each shard's log from the manifest's position, writes the events into
// files called parts, adds any new tombstones, and replaces the manifest. A round that reaches the end of every log also
// records the time by which the backup is whole, and the gaps that the cluster itself had.
//
// # Restoring
//
// A [Restore] works in passes, each of which loads one state of the backup (restore.go, loader.go). Two regions restore each
// other's backups, so events could go round for ever. To prevent that, each has an origin: the cluster and the round that
// first had it. A pass leaves out the events that the cluster has by their origins, or by an earlier round (sieve.go).
//
// # Switching regions
//
// The two clusters never talk to each other, so all that they agree on goes through the stores. [Demote] stops a cluster's
// writes, and its next round is final. A [Promotion] writes a mark into the other region's backup, by a conditional write, so
// only one cluster can claim a final backup (roles.go, mark.go). A cluster whose commands see a later mark is demoted.
// A [Lookout] looks for one after an outage, and a lease stops a cluster that is cut off and can't look (lease.go).
//
// docs/backup.md is the operator's guide, and docs/formats/backup.md has the layout.
package backup
