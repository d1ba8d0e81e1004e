# With exactly 64 fields, a retiring shard dropped its undone derived fields

**Found by** the test of the fix for [retiring shards](0.6-return-1-fewer-shards-drop-undone-fields.md), on real processes.

**How it showed.** `accept-risk` undid a file of 64 fields, of which one was a network. A shard then retired. After `accept-loss`, a distinct count of networks was `ok` and 0, where 1 was due.

**Cause.** `Schema.Lacking` left out every derived field once the fields reached their limit, in case a source hadn't fitted.

**Fix.** If not all fit, the fields that callers send get the room first. Our first fix left out each derived field whose source was missing. The check of the promises then saw that such a field could take the last place from its own source, so that both were lost.

**Test.** `feature.ADerivedFieldLeavesTheLastRoomToItsSource`.
