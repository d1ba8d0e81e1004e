# A new shard that lost its disks read `ok` 0, though its giver had every event

**Found by** the test of shards, on real processes.

**How it showed.** Half of all keys read `ok` 0 after `accept-risk`, while an export had all events.

**Cause.** A move can only start again before its last step, and an empty log asked for no backfill.

**Fix.** After any loss, [the other shards offer the rows that they have](../flagging-a-loss.md#events-that-other-shards-hold) of its keys. The values are `stale`.

**Cost.** Each other shard reads its log from the time of the loss: all of it, if every disk was lost.

**Tests.** `sim.ATakerThatLosesItsDisksInTheLastStepRegainsItsGiversRows` read `ok` 0 before. The script passes.
