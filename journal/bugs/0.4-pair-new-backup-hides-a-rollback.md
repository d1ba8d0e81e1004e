# A new backup hid a return on snapshots

**Found by** reading the fixes for snapshots. Release 0.4 has it too.

**How it showed.** On real processes, a region came back on snapshots without its backup. The promoted one said `ok` 21 for 26, and after a switch the first said `ok` 2, where the other had 22.

**Cause.** Only the former backup could see the rollback, and only a standby's word dated the disks.

**Fix.** A standby notes the last event that it has restored of its source, as a landmark, and a promotion moves that into the gap. A final backup without that event shows a rollback. So do the old region's own logs, which it searches at its first restore in a later term.
Loading all own events after every forced promotion would have doubled a sound region's log, and kept no gap.

**Cost.** That search reads the logs back to the landmark, and all of them after a rollback. If a restore finds the rollback before the backup does, the reload starts twice.
A landmark that may have expired proves nothing. Nodes of 0.4 drop it, and its `restore` notes none: `backup.KnownBugARegionThatTheLastReleasePromotedTrustsANewBackup`. Left to try for that: find the landmark in the promoted cluster's own log.

**Test.** `backup.ANewBackupOfARegionOnSnapshotsClosesNoGap`, `backup.ARegionThatKnewOfNoStandbyRegainsItsOwnEvents`, and the others beside the first.
