# s1-backup-2: a restore of over a minute stopped flagging short windows

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** 71 s into a running restore, a 10s feature was `ok` 0 while the source had 21.

**Cause.** The gap was noted as ending 61 s after the start, and moved only at the end.

**Fix.** The import moves it on every 30 s, and once more if it stops with an error.

**Not done.** A gap without an end would need no renewal, but an import that is killed would then leave even the shortest window unavailable for good. So an import that is killed or frozen,
or whose note can't be taken for 30 s, still lets the gap end 61 s after its last note.

**Cost.** Each renewal is rolled out like a change of features, so an export of the new cluster that overlaps one fails.

**Tests.** `importer.ARestoreMovesItsGapOnWhileItRuns` and `importer.TheGapOfARestoreThatStopsLastsUntilThen`.
That the gap does end is in `importer.TheGapOfARestoreEndsByItself` and `sim.TheGapOfARestoreEndsOnceTheWindowHasPassedIt`.
