# An export gave a returning region's figures without a warning

**Found by** the test of [the second fix for a returning region](../returning-region.md), on real processes.

**How it showed.** Reads were `stale`, and the export had a bucket of 1 for 6 and named no feature.

**Cause.** It asked only the map what the cluster may lack.

**Fix.** With a standby it asks for the uptime too, at the cost of one request.

**Test.** `history.ALookFindsAPromotionThatLeftNoMark` failed before.
