# Finishing the active region's upgrade first stops its standby

**Found by** the test of the fixes to regions. No release had it.

**How it shows.** With a lifetime feature, `upgrade finish` in the active region stopped the standby's restore until that had finished too. Meanwhile `erase` and a planned switch's `promote` exited 1, and neither named the cause. No value was wrong.

**Cause.** It is the cost of [refusing tagged copies](0.6-last-release-misreads-tagged-copies.md) in a cluster that may still have nodes of 0.6. Loading them there gave wrong values.

**Not fixed in the product.** The upgrade's steps now say to finish the standby first, which the tester showed to work. The active cluster doesn't know its standby's version, so `upgrade finish` can't check that.

**Test.** `backup.ABackupWithTaggedCopiesIsRefusedUntilItsReaderHasFinishedItsUpgrade` shows the refusal.
