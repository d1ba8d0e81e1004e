# s1-backup-2: a restore of over a minute stopped flagging short windows

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** 71 s into a running restore, a 10s feature was `ok` 0 while the source had 21.

**Cause.** The gap was noted as ending 61 s after the start, and moved only at the end.

**First fix, since removed.** The import moved the gap's end on every 30 s. That is a lease which fails open: a frozen import, an outage of the control shard or a backfill, which holds every note back, let it run out.
We had rejected a gap without an end because a killed import would leave it for good. But a killed restore is unfinished, and its operator has to come back to it anyway.

**Fix.** The definitions list the imports that have begun a restore, and no feature is whole while the list has one. An import takes its own name out when it ends or stops, and dates the gap in the same change.
Its name comes from [its first rows](s2-restore-5-killed-piped-restore.md), so running it again makes up for one that was killed. A whole backup or `accept-loss` empties the list. With a flag in place of the list, the first of several parts that load side by side would have ended the others' gap.

**A sibling.** With `--rate 1000` the flag came after 16 s. The reader slept for a batch's 16,384 rows before it handed the batch on. The wait now comes after the batch's notes.

**Cost.** After a killed restore, short windows too stay `unavailable` until the operator acts. A restore makes one change of the features in place of one every 30 s.

**Tests.** `importer.ARestoreFlagsHoweverLongItIsSilent`, `importer.TheGapOfAKilledRestoreLastsUntilItIsMadeUpFor` and `importer.ARateDoesNotDelayARestoresGap` failed before. The first replaces the test of the renewal.
That the gap does end is in `importer.TheGapOfARestoreThatStopsLastsUntilThen`, `importer.TheGapOfARestoreEndsByItself` and `sim.TheGapOfARestoreEndsOnceTheWindowHasPassedIt`.
