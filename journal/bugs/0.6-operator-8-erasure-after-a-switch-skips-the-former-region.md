# After a planned switch, `erase` didn't wait for the former region

**Found by** the test of the operator's tools. London was demoted, and its restore stopped. An erasure in the promoted Dublin exited 0. After Dublin was lost and London promoted, the card counted again.

**Cause.** A promotion forgot all standbys. Dublin learned of London again only once London had restored a backup of the new term, which is the very thing that had stopped.

**Fix.** A promotion that claims a final backup notes that backup's cluster as a standby, with the count of tombstones that it is known to have. One that calls a switch off keeps the standbys that it had.
A standby that is known stays so by its backup alone.

We note the former region only if it has restored this one's backup. Otherwise a one-way move to a new cluster would have its erasures fail for three days, for a cluster that is about to be deleted.

**Cost.** The promoted region is now also `stale` after a restart of all its nodes, until it has seen that the former one wasn't promoted meanwhile. That was a hole of the same kind.

**Test.** `backup.APlannedPromotionLeavesTheOtherRegionKnownAsAStandby`.
