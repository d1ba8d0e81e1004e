# A region that waited for its last node counted as up

**Found by** the test of [the second fix for a returning region](../returning-region.md), on real processes.

**How it showed.** Two nodes of three returned and served nobody, so the standby was promoted. With the third back, the region said `ok` 1 for 6.

**Cause.** The uptime began once a majority agreed on the time, so a look from before the promotion counted.

**Fix.** It runs only while a shard that has keys serves in a majority. So a region whose control shard alone stayed up needs a look too, which is the cost.

**Test.** `history.ALookDoesNotCountWhileTheRegionWaitsForItsLastNode` failed before.
