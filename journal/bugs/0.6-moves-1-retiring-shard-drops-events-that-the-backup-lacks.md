# A retiring shard dropped loaded events that the backup had yet to read

**Found by** the test of the fixes to the log's size. No release had it.

**How it showed.** A cluster with a lifetime `max` imported an export whose arrivals were over a retention old, and retired a shard before its next backup. After a planned switch, half the cards were `ok` with 5, where 900 was right.

**Cause.** [Expiring by arrival](../expiring-by-arrival.md) took such a row for outlived as soon as it was logged, and passed on only slim rows, which no backup reads. The backup took itself to have every event that had arrived before its last round.

**Fix.** With a lifetime feature, no event is dropped by its arrival. Without one, a giver that drops any records a gap. A backup that has been paused for long, and hadn't read a rollout's entries, now counts as having missed events, whenever those arrived.

**Cost.** With lifetime features, retiring a shard restarts its events' retention again, as in release 0.6.

**Tests.** `sim.AShardThatRetiresPassesOnEveryEventOfALifetime` and `AFeatureWaitsForTheEventsThatOutlivedTheRetentionAfterAMove`.
