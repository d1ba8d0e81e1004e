# A region that came back said `ok` after its standby was promoted

**Found by** reasoning in an earlier round, and shown on real processes by the test of backups.

**Cause.** Nodes never read the store, and nothing told them to distrust their role until a command had.

**Fix.** From `upgrade finish` on, a cluster notes the standbys whose backups it restores. After it has been down it stores events, but flags values as `stale` until a command has found no promotion, or an operator vouches for that.
A first fix refused callers, and caused five outages. [Its entry](../returning-region.md) has both designs, the cost, and what no look can show.

**Tests.** `history.ARegionThatWasDownCallsNothingOKUntilItHasLookedForAPromotion`, `history.ALookFindsAPromotionThatLeftNoMark` and `node.AClusterInDoubtStoresEventsAndFlagsTheirValues`.
