# A late observer's map froze the control shard

**Found by** the test of observers. Counts stayed `ok` 2 for 10 events, and the map no longer changed.

**Cause.** All nodes took the lost history's map, whose tombstones didn't go on from the control log's. If the two maps had one version, the observer's links were refused instead.

**Fix.** The control shard goes on as after an accepted risk. [The decision](../short-resumes.md) has the cost. A control seat that meets another map of its own version proposes the next.
We first asked for different stamps there. The script still failed, since the steps of a change of features aren't stamped.

**Test.** `sim.ErasuresOfBothHistoriesOutlastALateObserversReturn` and `growth.ANodeWithAnotherMapOfTheSameVersionGetsTheClusters` fail without it.
