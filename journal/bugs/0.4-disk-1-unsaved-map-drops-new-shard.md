# A restart gave up a shard that the stored map lacked

**Found by** the test of disk faults. Saves of the map failed during a growth. After a later clean restart the new shard waited, and after `accept-risk` half the cards read `ok` 0.

**Cause.** A failed save was never tried again, and the node made the new shard's folder all the same. A start retires any folder that its map lacks.

**Fix.** The map is [saved until that succeeds](../small-files.md), and `status` says so meanwhile. A node adds a replica only once its stored map has the shard.

**Cost.** A growth waits for its nodes to save the map.

**Test.** `sim.AShardThatWasAddedWhileNoMapCouldBeSavedOutlastsARestart` failed before. The growth now outlasts the fault, so the first script never reaches its restart.
We staged it anew on real processes: saves fail on two nodes or on three, and either the fault ends or all are killed during it. In all four runs the growth then ended, and every count was right after a restart.
