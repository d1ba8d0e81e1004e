# A replica that had mended its log never rebuilt a damaged run

**Found** by the test of 0.5's fixes to mending. With one seat, or both survivors of three damaged alike, values stayed `unavailable` until a restart.

**Cause.** A replica that can't be spared rebuilds its runs anyway if no peer is sound. That asked for the kind of its damage, which stays the log's after a mend.

**Fix.** It also holds once the log is mended and the runs are to be dropped.

**Test.** `sim.AReplicaThatHasMendedItsLogStillRebuildsItsRuns`.
