# A rollback that was found in the promotion's millisecond left no gap

**Found by** the search for flaky tests.

**How it showed.** `backup.ARegionThatReturnsOnSnapshotsClosesNoGap` failed 4 times of 200 on a fast disk.

**Cause.** Two regions' clocks were compared exactly, so a tie or a slower clock made it a rollback from before the promotion.

**Fix.** One that is dated up to a second before counts as one from after, unless a later round has been restored.

**Test.** `coverage.ARollbackJustAfterAPromotionLeavesAGapWhateverTheClocksSay`.
