# A standby dropped imported revisions, and then took the earlier `since`

**Found by** the test of [the first attempt to keep orphans out of a restore](0.6-regions-2-restored-capture-raises-a-new-lifetime-maximum.md), on real processes. No release had it.

**How it showed.** London imported an export with `--arrived`, and a restore passed before `import --complete` moved `since` back. After a planned switch, Dublin was `ok` with 5 where London had 900.

**Cause.** The restore left out every revision from before the `since` of that moment, and never loaded that round again.

**Fix.** That attempt was undone. A restore now loads every row, and [only tags an orphan](../orphans.md#the-rule).

**Test.** `backup.ALaterLifetimeCountsNoLiveLoserInAnyCopy` holds each copy to all that its `since` promises.
