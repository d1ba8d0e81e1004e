# Retiring a shard restarts its events' retention

**Found by** the test of growth, in release 0.6.

**How it showed.** Every 45 days, three new nodes joined and the three old ones were removed. All 3,000 events were still there on day 135, with a retention of 62 days.

**Cause.** A retiring shard passed on every home row, whatever its age. The taker logged it anew, and a log's files expire by when they were written.
The fix's test found a second way. A new replica of a quiet shard gets weeks of entries in one append, and so in one file, which was dated by its last. Replacing nodes one at a time restarted the retention too.

**Fix.** A retiring shard leaves out what has outlived the retention. A taker prunes the segments of a move as their events do, and an append that spans days is spread over files. [The entry](../expiring-by-arrival.md) has the rules.

**Cost.** The segments that are written during a rollout are written again up to seven times. A retiring shard of a cluster with lifetime features still has the bug.

**Tests.** `sim.AnEventExpiresByItsArrivalWhateverHasMovedIt`, `ARetiringShardPassesOnNoEventThatHasOutlivedTheRetention`, `AFeatureWaitsForTheEventsThatOutlivedTheRetentionAfterAMove` and `AShardThatRetiresPassesOnEveryEventOfALifetime`.
`sim.KnownBugRotationsKeepTheEventsOfALifetime` shows what is still open.
