# A long export of buckets left rows out (operator-3)

**Found by** an earlier tester, with a slow reader on eight shards: about 4,000 of 6,400 rows, and exit status 0.

**Cause.** Shards were read one after another, and a replica keeps a past moment's buckets for five minutes. One that was asked later moved `as_of` forward in silence.
A test held it to that.

**Fix.** The replica refuses such a moment, as it does for an audit. That alone would have made every export of over five minutes fail. So the export now begins all shards at once,
and each keeps its snapshot until it has been read.

**Cost.** All shards recompute and read side by side, each within its replica's share of memory. An export still fails if a shard needs over five minutes to begin, as behind a long sweep.

**Tests.** `audit.AnExpiredMoment`, whose last check was turned around, and `export.EveryShardBeginsItsBucketsBeforeAnyEnds`.
