# leads-1 and B38: a node that was cut off as an erasure began brought the identifier back

**Found by** a reading of the code, and shown on real processes with a clock 0.6 s ahead.

**How it showed.** Undated replays went to the cut-off node. When it returned, the erased email read `ok` 5.

**Cause.** Such a node takes writes for 750 ms more, and logs them on its return. The erasure allowed for a silent node only if its tombstone had been stored late.

**Fix.** Each replica reports for which tombstones it has no earlier write left. If any can't say so, a second tombstone covers [the latest time that such a write can have](../what-an-erasure-covers.md).

**Cost.** With a replica down, two tombstones for each identifier, and a few seconds.

**Tests.** `admin.AnErasureCoversAReplayThatNoSearchCanFind` failed before, also for a node that is back but hasn't drained. `sim.AReplicaHasDrainedForATombstoneOnlyOnceItsEarlierWritesAreLogged` tests the report.
