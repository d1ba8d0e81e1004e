# An accepted loss holds back later features though its events have returned

**Found by** the test of [the fix for accepted losses](0.4-daily-4-retirement-extends-an-accepted-loss.md), which caused it.

**How it showed.** After `promote --yes` and `accept-loss`, the lost region returned with all its events. A feature that was added afterwards was `unavailable` until its window had passed the promotion.

**Cause.** `accept-loss` closes the region's gap, and notes its end in the waiver. Nothing takes that back.

**Open.** We weighed two fixes, and built neither.

| option | why not |
| --- | --- |
| Lower the waiver at the region's final backup | A restore looks for a return on snapshots, and takes the source's own gaps, only while the gap is open. So this could give a wrong `ok` |
| Open the gap again, and let that restore close it | It would flag every value meanwhile, and for a window if the region lacks events, though their loss was accepted |

A later reading for release 0.7 found one more obstacle. The waiver keeps only the latest end of all accepted losses, so nothing says what would remain once one region's events are back. That needs a record for each loss.

The fix that caused it stays, since its bug was a wrong `ok` value. `features diff` warns of the wait, and `accept-loss` ends it.

**Test.** `backup.KnownBugAWaiverOutlastsTheReturnOfItsEvents`.
