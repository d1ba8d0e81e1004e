# A snapshot from after the last round closes a real gap

**Found by** the test of the fixes for snapshots, on real processes. Release 0.4 has it too.

**How it shows.** After a backup came a snapshot and five events. The region was lost, and returned on the snapshot. The promoted one said `ok` 21 for 26.

**Why no fix exists.** Take two histories that agree up to a moment S after the last backup round.

- In the first, London loses power at S. Dublin is promoted, and London returns on its own disks. Nothing was lost, and restoring its final backup must close the gap.
- In the second, its volumes are copied at S. It acknowledges five events, which takes only its own disks, and is lost. Dublin is promoted at the same time as in the first, and London returns on the copies.

Nothing outside London changed after S, and the copies undo all that changed inside. So every program reads the same bytes and clocks in both, and gives the same answer. That is wrong in one of them.

| way out | why not |
| --- | --- |
| Compare inodes or the files' birth times | A copy of the volume keeps them |
| Keep the gap from London's last sign of life until the promotion | The first history has that interval too, so no final backup would close a gap |
| Acknowledge only under a lease that is written to the backup | An outage of the store would stop the cluster, and a copy from within the last lease would still pass |

Only the operator who restored the copies knows more, and the manual has them import those events.

**Test.** `backup.KnownBugASnapshotFromAfterTheLastRoundClosesAGap`.

**Since fixed.** With [breaks](../breaks.md), the gap stays open in both histories until the operator closes it. `backup.ASnapshotFromAfterTheLastRoundClosesNoGap` has replaced that test.
