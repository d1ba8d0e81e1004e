# With a standby, a minority gave no stale values after 10 s

**Found by** the test of [the first fix for a returning region](../returning-region.md), on real processes. No release had it.

**How it showed.** They became `unavailable`, while `/routez` still passed.

**Cause.** A node that doubted its role refused every frame.

**Fix.** The doubt only adds an age, from when the node last knew of a majority. That is up to a second more than without a standby.

**Test.** `node.AMinorityWithAStandbyGoesOnGivingStaleValues`.
