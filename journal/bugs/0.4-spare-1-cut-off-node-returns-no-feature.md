# A cut-off node answered a read with no feature, and no flag

**Found by** the test of [the fix for reads under earlier definitions](0.4-B49-read-without-features.md), of which it is the rest.

**How it showed.** A node was cut off while a feature was added for a field that had none. A read of that field there gave 200 with no features, so no value was wrong, but none was flagged.

**Cause.** Nobody answers its question for later definitions, and it has no name to flag.

**Fix.** The right answer can't be had there, so the reply is flagged as a whole. It has a warning for `features`, with the reason, in HTTP, gRPC and Go alike. The first try missed a read of a field that the node has never heard of, which the script showed.

**Weighed, and not built.** A 503 would break the promise that a read gets 200. The question also goes to a random shard, so one shard's outage would fail reads that are rightly empty.
Flagging all known features would name some that don't apply, and still not the missing one.

**Cost.** In an outage, a read that is rightly empty gets the warning too.

**Test.** `client.AnEmptyReadThatNobodyConfirmsSaysSo` was the expected failure. The find's script asks only whether `features` is empty, which it still is. Its replies have the warning.
