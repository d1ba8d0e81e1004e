# Finishing the active region's upgrade first stopped its standby

**Found by** the test of the fixes to regions. No release had it.

**How it shows.** With a lifetime feature, `upgrade finish` in the active region stopped the standby's restore until that had finished too. Meanwhile `erase` and a planned switch's `promote` exited 1, and neither named the cause. No value was wrong.

**Cause.** It is the cost of [refusing tagged copies](0.6-last-release-misreads-tagged-copies.md) in a cluster that may still have nodes of 0.6. Loading them there gave wrong values.

**Fix.** `upgrade finish` on such a cluster refuses until its standby has finished, and says so. We first thought that it couldn't know. But the active cluster's map names each standby's backup, which is tagged once that standby has finished.

| passed over | why |
| --- | --- |
| Tag a backup only from its first tagged copy on | The find's script would pass. But a real cluster carries all the time, so its standby would stop minutes later |
| Keep the standby's version in the active cluster's map | Nodes of 0.6 may still run, and don't know that member |

**Cost.** A standby whose backup doesn't follow must be backed up once between the two commands.

**Left.** The command checks only a standby whose backup the active region restores, and which this machine can read. For any other, the upgrade's steps give the order.

**Tests.** `backup.AnActiveRegionMayNotFinishItsUpgradeIfThatWouldStopItsStandby`. `backup.ABackupWithTaggedCopiesIsRefusedUntilItsReaderHasFinishedItsUpgrade` shows what it prevents.
`velocity.AFinishIsRefusedUntilTheStandbyHasFinished` runs the command.
