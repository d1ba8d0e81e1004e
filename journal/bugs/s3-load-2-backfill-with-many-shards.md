# With many shards on few cores, a backfill left live events `unknown`

**Found** by a tester, on real processes. It was a regression since fcd9a36. No count was seen to be wrong. **Fixed.**

**How it showed.** Three nodes with `--memory 512MiB --cores 2` share three cores, and have 20 shards, as an upgraded cluster does. They hold 150,000 imported events.
While `features apply` adds two features, 30 events a second come with the default timeout. About a quarter were `unknown`, with `stale` values (`no_majority`), though nothing had failed.
With 192 MiB, 100,000 events and three callers that each wait for their reply, the flag was `overloaded` instead. Those were two bugs.

## `no_majority`: background jobs starved the loop

**Cause.** [K69](K69-starved-threads-stopped-the-node.md) took the nice values away. A yield leaves one job a third of a core, but 20 replicas keep all of a node's nine background threads busy.
The loop had about 15% of a core, and spent 16 s of 18 in rounds of over 20 ms, the longest of 619 ms. Replicas fell half a second behind, and declined requests.
With only the nice values put back, all 600 events were stored. Look-ups of ids took 0 to 30 ms to run, and then waited up to 300 ms for the loop.

**Fix.** Once a round is late and a job's yield has let another thread run, Stream and Batch jobs sleep after each step until the round ends. A sleeping thread holds up no collection.
Pressing jobs don't sleep. A fold's search for older copies, which was a quarter of the profile and never yielded, now goes in steps too.

**What failed.** One thread for Batch jobs, in place of five, left 25 of 600 `unknown`. Resting only after the job's own yield had lost the core left 13 of 1,166 in one of four runs.
Resting whenever the loop is late did as well as the fix, but would slow the jobs of a node that has cores to spare.

## `overloaded`: rows in bulk took the room of writes

**Cause.** A leader admits rows in bulk up to 1/12 of its memory, but it hears of a follower's backlog only by beats, and a small replica's offers are large for it.
So those rows reached 1/8, which was both where a replica stops applying them and where it declines writes.

**Fix.** Against writes, offered rows count only up to their 1/12. A caller's write that only the log brings counts in full, so replicas shed an overload as before.

## Measured

Other work ran on the same machine, so times varied by half from run to run.

| scene | build | live events not stored | median reply | apply |
| --- | --- | --- | --- | --- |
| 512 MiB | fcd9a36 | 0 of 422 and 338 | 22 and 34 ms | 14 and 11 s |
| | before | 227 of 900 | 547 ms | not done in 30 s |
| | after | 0 of 655, 471, 508 and 671; 20 of 920; 15 of 728 | 22 to 63 ms | 16 to 31 s |
| 192 MiB | before | 135 of 12,497 | 4 ms | 33 s |
| | after | 0 of 4,084, 2,438 and 10,650 | 6 to 19 ms | 28 to 43 s |

**Cost.** On crowded cores a job may get only a twentieth of a core. A replica's backlog may take 1/24 more of its memory.
Under plain overload of four shards on two cores, 5,900 to 10,700 events a second were stored, against 5,100 to 6,300 before, in three runs each.
On three cores, with a generator that fell a second behind, it was 3,600 and 11,500, against 11,100 and 10,700. Nodes with cores of their own weren't measured.

**Tests.** These fail without their part of the fix: `realhost.JobsRestWhileTheLoopIsLateOnTheirCore`, `counters.AFoldTakesStepsThroughOlderCopies`, `counters.AStreamThatIsLateDoesNotGiveWay`,
`counters.AMergeForAStarvedRecomputeDoesNotGiveWay`, `counters.OfferedRowsLeaveAThirdOfTheBacklogToWrites` and `sim.ABackfillOnSmallSharesOfMemoryLeavesRoomForLiveWrites`.
The last was the test of the known bug. The simulator starves no cores, so it showed only the second cause.

## What is left

The failures after the fix all came in the third and fourth second, when every shard takes its first rows at once. Two of four further runs of 6 s left 3 of 180 `unknown`, and two of fcd9a36 left none.
The loops' rounds then last 150 to 390 ms, and a request needs several. The likely cause is that the bound on rows in bulk is each replica's, so a node takes 20 times as much at once. That isn't established.

Those failures no longer show, in seven runs. [A node now has one window, and begins slowly](../bulk-speed.md#beginning-slowly).
