# With a backup of 0.4 still running, a restart stopped the region for good

**Found by** the test of [the first fix for a returning region](../returning-region.md), on real processes. No release had it.

**How it showed.** Events were refused while all four commands ran.

**Cause.** The new restore began the wait, and only a new backup could end it.

**Fix.** The restore ends it too, with a later word of the standby. That costs one change of the map. Until then events are stored.

**Test.** `history.TheRestoreThatFoundAStandbyEndsTheDoubtWithoutABackup`.
