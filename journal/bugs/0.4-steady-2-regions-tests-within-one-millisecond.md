# Tests of regions failed on a fast machine

**Found** by running the package `backup` with Go's clock slowed 30 times, which stands for a very fast machine.
With the true clock and its files in memory, `backup.ARegionThatReturnsOnSnapshotsClosesNoGap` then failed 4 runs of 200.

**Cause.** These clusters run in the test's process, on the real clock, so two steps can fall in one millisecond.

| steps | what followed |
| --- | --- |
| A backup's round, and the next event | The pair's checker took the standby to vouch for that event |
| A promotion, and the round that finds the other region's rollback | The rollback passed for one from before the promotion, and the gap closed |

**Fix.** In the tests, sending an event and going back to a snapshot each take a millisecond.
