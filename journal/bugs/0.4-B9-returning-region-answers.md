# A region that came back said `ok` after its standby was promoted

**Found by** reasoning in an earlier round, and shown on real processes by the test of backups. **Open.**

**Cause.** Nodes never read the store, and nothing makes them wait for the command that does.

**Tried.** Nodes waited until a backup had looked for a promotion. That caused five outages (regions-1 to regions-5), and was taken out. [Its entry](../returning-region.md) has them, and the design to try next.

**Test.** `history.KnownBugARegionThatReturnsAfterAForcedPromotionCallsNothingOK`.
