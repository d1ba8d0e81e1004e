# An upgraded group stops at a partition that was always quiet

**Found** by the test of 0.5's fixes to the consumer.

**How it showed.** A group that 0.4 ran without lag exited 1 on 0.5, and was told that it was new or had been stopped for too long.

**Cause.** Release 0.4 commits no offset for a partition that has had no record since the group began. Release 0.5 [owes every offset from 0](../kafka-offsets.md).

**Why the stop stays.** Three records that were deleted before the group began, and three that came and were deleted after its last consumer stopped, leave the same state: no commit, and a partition that starts and ends at 3. Going on would pass over the second in silence.

| evidence that we considered | why it proves nothing |
| --- | --- |
| The group has other offsets, and no note of its topics | It shows that 0.4 ran the group, in both cases |
| Its other offsets are still in range | Retention works on each partition's own segments and size |
| Its latest record is younger than the retention | Producers set timestamps, and operators can delete records |

**Fix.** The message names this cause too, and the changelog has the step: one start with `--skip-deleted`.

**Test.** `consume.EachLossStopsTheGroupUntilItIsSkippedOnce` has the second case, and checks the message.
