# A region that came back said `ok` after its standby was promoted

**Found by** reasoning in an earlier round, and shown on real processes by the test of backups. **Fixed in part.**

**Cause.** Nodes never read the store, and nothing made them wait for the command that does.

**Fix.** [A returning region looks first](../returning-region.md), once the upgrade is finished.

**Cost.** That entry has it.

**Tests.** `history.ARegionThatWasDownAnswersOnlyOnceItHasLookedForAPromotion` failed before. `history.ARegionInWhichOneNodeKeptRunningLooksForAPromotion` fails if a node never forgets the role. `history.KnownBugARegionThatIsCutOffAsAWholeStopsAnswering` shows what is left.
