# An unmarked region on snapshots closed a real gap

**Found by** the test of the fixes for snapshots, on real processes.

**How it showed.** Its backup ran a round before it heard of the promotion, and the other region then said `ok` 21 for 26.

**Cause.** We took the gap's end for the time of the promotion, but it moves while the source seems active.

**Fix.** An active cluster goes by its promotion. That costs nothing.

**Test.** `backup.ARegionOnSnapshotsClosesNoGapThoughItHearsOfThePromotionLate`.
