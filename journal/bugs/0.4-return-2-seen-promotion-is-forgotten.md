# A backup forgot a promotion that it had seen

**Found by** the test of [the second fix for a returning region](../returning-region.md), on real processes.

**How it showed.** The promotion had left no mark. The backup found it in the standby's, and after that store was away for 1.5 s the region said `ok` 1 for 6.

**Cause.** The finding was only logged, and the next look took a store that was away for no promotion.

**Fix.** The look demotes the cluster, and remembers the promotion until that has worked. It also no longer vouches for a cluster whose demotion is under way. That costs nothing.

**Test.** `history.ALookFindsAPromotionThatLeftNoMark` failed before.
