# A new standby dropped live captures, and took the earlier `since` once the backup had proved it

**Found by** the test of [the first attempt to keep orphans out of a restore](0.6-regions-2-restored-capture-raises-a-new-lifetime-maximum.md), on real processes. No release had it.

**How it showed.** London made its first backup soon after a change of shards. Dublin loaded 48 of 68 events, and after a planned switch it was `ok` with 5 where London had 120.

**Cause.** Without a proof, the backup's `since` was far later than its source's, and the restore left out the revisions before it. The proof later moved `since` back, and nothing was loaded again.

**Fix.** That attempt was undone. A restore now loads every row, and [only tags an orphan](../orphans.md#the-rule).

**Test.** `backup.ALaterLifetimeCountsNoLiveLoserInAnyCopy` holds each copy to all that its `since` promises.
