# A node that missed a shrink deleted the last copy of the retired shard

**Found by** the test of shards, on real processes.

**How it showed.** The takers had lost their disks. Half of 200 cards read `ok` 0 after `accept-risk`, though the returning disk had them all.

**Cause.** A node deleted a replica as soon as any map lacked its shard. The simulator had been made to excuse every event in such a run.

**Fix.** The log is [kept until the shards answer, and handed back](../giving-up-a-log.md) if they have had a loss. A taker that missed the retiring reports a loss of any age.

**Cost.** A node that was down during a shrink holds the log until every shard serves.

**Tests.** `sim.ANodeThatMissedAShrinkHandsBackTheRetiredShardsEvents` read `ok` 0 before. The script now exports all 200 events. Runs with risks excuse nothing until the loss is accepted, and then a retired shard only if the surviving node had no seat of it.
