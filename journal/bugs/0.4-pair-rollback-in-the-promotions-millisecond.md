# A rollback that was found in the promotion's millisecond left no gap

**Found by** the search for flaky tests.

**How it showed.** The test below failed 4 times of 200 on a fast disk.

**Cause.** A tie counted as a rollback from before the promotion.

**Fix.** It counts as one from after.

**Test.** `backup.ARegionThatReturnsOnSnapshotsClosesNoGap`.
