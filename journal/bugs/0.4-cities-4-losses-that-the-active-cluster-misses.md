# A promoted region can miss that the lost one lacks events

**Found by** the test of the fixes to regions, on real processes. In both cases the promoted region said `ok` with 3 events of 5.

| case | cause | test |
| --- | --- | --- |
| The lost region returned by `accept-risk`, and a third region accepted that loss while the promoted one's `restore` was down | The closing reached the lost region first, and an active cluster takes no closed loss | `backup.KnownBugALossThatAStandbyAcceptsReachesTheActiveCluster` |
| The lost region ran 0.4, and returned on snapshots | Its backup notes no rollback, and still has the last event that was restored | `backup.KnownBugABackupOfTheLastReleaseTellsOfNoRollback` |

**It was left open.** No fix was tried. For the first, a closed loss could keep its start, so that a cluster which still waits for that region takes it as open.

**Since fixed** by [breaks](../breaks.md), with `backup.AStandbyAcceptsNoLossForTheActiveCluster` and `backup.TheFinalBackupOfARegionThatListedNoBreaksClosesNoGap`.
