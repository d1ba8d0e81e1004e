# A standby kept the gap of a loss that it had made up for

**Found by** reading. It wasn't tried on real processes.

**How it showed.** After `accept-risk`, the gap stayed on a standby that restored only another standby, and on one that was promoted by force before its next restore.

**Cause.** Only a standby's restore of the active cluster closed it.

**Fix.** Another standby will do, if that has restored in the present term, since it then has the active cluster's gaps. A standby that has only ever had one source's events gives up its losses for the promotion's gap, which then covers all time.
One that has been active can't tell whether it lost its own, so it stays flagged: `backup.LimitAFormerSourceThatIsForcedBackKeepsTheGapOfItsRisk`. Left to try: have it note when the active cluster has all its events.

**Test.** `backup.AChainedStandbyClosesTheGapOfItsRisk` and `backup.APromotedStandbysLossEndsWithItsSourcesFinalBackup`.
