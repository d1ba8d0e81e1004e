# While one shard hung, a batch with no timeout had the healthy shard's events refused

**Found by** the test of a fix for [late replies to batches in parts](0.6-check-1-one-down-shard-refuses-a-whole-batch.md), which had caused it. No release had it.

**How it showed.** With 300 features on small nodes, one of two shards was paused. The first two batches stored 39 to 162 of the healthy shard's 500 events. Before that fix they stored all.

**Cause.** The fix made the parts share what was left of the default second, as soon as one had failed. But the first part had waited for the hung shard, so nearly nothing was left.

**Fix.** We undid it. Each part has the default again, until one has needed all of that.
Giving the first part half, or the rest a fresh second, would leave each a small share, as a stated timeout does. On busy cores such shares were too short in one run of four. Refused events are worse than a late reply to a caller who named no deadline, so we tried neither.

**Cost.** The older bug is back. Until the shard is known to be down, such a batch can take a second for each part. `httpapi.KnownBugABatchWhosePartsFailOutlastsTheDefaultTimeout` shows that.

**Test.** `httpapi.AHungShardLeavesTimeForEachPartOfABatchWithoutATimeout` fails with the undone fix in place.
