# A region that had just shortened `id_memory` could never be the standby again

**Found by** the test of the operator's tools.

**How it showed.** London shortened its id memory, and was lost before Dublin had restored that. Dublin was promoted. London's `restore --follow` then exited 1 at every start, and loaded neither events nor erasures. The same followed if someone shortened the id memory on a standby.

**Cause.** A longer id memory was refused for any cluster, since its log may lack the copies that the longer one would recognize. A standby needn't rely on its log: it can load its source's backup again.

**Fix.** A standby takes the longer id memory (`Set.Follow`). It drops all its windows and adds them anew, since a group's records depend on which copies were one event. The rest existed already, for a source that adds a longer window: the standby notes what may have expired, rewinds, and loads the older events again. If it has no room for both sets of groups, it first drops the old ones. A lifetime feature keeps its group, if that was never shortened.

**A lifetime feature of both regions.** At first a standby still refused one that it had made under the shorter id memory, since no log has all of its events. It now drops that too, and adds it anew.
That is no worse than any new lifetime feature of its source: the standby rewinds, loads the backup's old events, and takes the backup's `since`. Its own carried copies count too, since their tags name the rule.

**Cost.** The standby's windows are `unavailable` until the backfill has ended. No format changed.

**Tests.** `backup.ARegionThatShortenedItsIDMemoryFollowsASuccessorThatDidNot`, `backup.ALifetimeFeatureOfBothRegionsTakesTheLongerIDMemory` and `backup.OnlyAStandbyTakesALongerIDMemory`. On real clusters, three copies an hour apart counted as 3 under London's ten minutes, and as 1 once it had followed Dublin and been promoted.
