# A lifetime `max` that was added later counted imported captures whose payments had expired

**Found by** the test of the round's fixes, on one plain cluster.

**How it showed.** Cards pay 100. Two days later a consumer stores their captures of 120. When the payments have expired, and the captures haven't, a lifetime `max` is added, and each card pays 110. All 20 were `ok` at 120. A file of captures did the same.

**Cause.** The rule for [orphans](../orphans.md) spared imported revisions, so that a history which was loaded yesterday would reach a new feature. But a consumer imports every record that is over a day old.

**Fix.** A revision may be an orphan however it came. That went too far, and [now holds only for a backfill](0.6-again-5-window-turned-lifetime-drops-imported-history.md), between the log's earlier start and its present one.

| passed over | why |
| --- | --- |
| Have the consumer try a revision live first | A nightly import of captures would still be wrong |
| Count an imported revision as a bound | It flags keys for good over events that the feature isn't owed, though the right value is at hand |

**Cost.** A later `max` or `min` lacks imported revisions from before its `since`, until they are imported again. It has always been allowed to.
To keep that small, a backfill now leaves nothing out of a group that has only `first_seen` and `last_seen`.

**Test.** The `imported` seeds of `sim.ALifetimeThatIsAddedLaterCountsNoCopyThatHadLost`. Each of the first four failed without the fix.
