# A consumer stalled for good on a map that the cluster didn't know

**Found** by the test of [stamped maps](../map-editions.md). After a rollback a consumer logged `no_majority` without end. So did one that was paused through 35 maps and a rolling restart, which 0.4 had outlasted.

**Cause.** Its pool refused every link, and only the Go client knew how to replace a pool.

**Fix.** The consumer exits 1, and says why. Starting afresh would hide that records which it had committed may have gone with a rollback.

**Cost.** It can't tell a rollback from having slept through more than 32 maps, and so exits then too. A restart goes on from its offsets.

**Test.** `consume.AConsumerExitsIfTheClusterGoesBackPastItsMap`.
