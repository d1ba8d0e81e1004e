# While erasures kept coming, adding a shard never ended

**Found by** the test of the last fixes, in [an unreleased one](../erasures-in-rounds.md). With an erasure every 0.4 s, `velocity shards 2` stayed at 99% until the erasures stopped.

**Cause.** A new shard waited until it had corrected for every tombstone of the newest map. Since erasures go in rounds, the map is always ahead of the log while they keep coming.

**Fix.** It waits for the tombstones that the map had when it was otherwise ready. Any later erasure waits for that shard like any other.

**What stays.** Audits and the check of resident records still need a moment with no uncorrected erasure. The known issues say so.

**Test.** `sim.AShardIsAddedWhileErasuresKeepComing`.
