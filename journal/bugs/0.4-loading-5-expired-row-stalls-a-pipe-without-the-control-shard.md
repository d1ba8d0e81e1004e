# Without a control majority, one expired row stopped a pipe

**Found** by the test of 0.5's fixes to imports; no release had it. No later row counted in 75 s.

**Cause and fix** are those of [the slow sorted file](0.4-loading-2-expired-rows-change-the-map-per-batch.md), with the same test.

That only put the stall off, by 128 batches. [A second fix](0.4-standby-4-expired-row-still-stalls-a-pipe.md) ended it.
