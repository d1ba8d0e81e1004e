# With many shards on few cores, a backfill leaves live events `unknown`

**Open.** It is a regression since fcd9a36. No count was seen to be wrong.

**Found by** a tester of this round, on real processes. The figures are the tester's.

**How it shows.** Three nodes with `--memory 512MiB --cores 2` share three cores, and have 20 shards, as an upgraded cluster does. They hold 150,000 imported events under the reference features.
While `features apply` adds two features, 30 events a second come with the default timeout. About a fifth are `unknown`, with values that are `stale` (`no_majority`), though nothing has failed.

| build and scene | live events not stored | median reply | apply |
| --- | --- | --- | --- |
| as above | 136 of 721, and 113 of 731 | 0.5 s | not done in 30 s, nor in about 60 s in two other runs |
| fcd9a36 | 0 of 417 | 22 ms | 15 s |
| 8 shards | 23 of 416 | 182 ms | 16 s |
| one shard | 0 of 240 | 44 ms | 9 s |
| `--memory 2GiB` | 0 of 177 | 4 ms | 6 s |
| the same, 22 s after the import | 0 of 217 | 17 ms | 8 s |
| six cores | 0 of 267 | 102 ms | 10 s |

With 192 MiB, 100,000 events and three callers that each wait for their reply, the flag was `overloaded` instead: 22 of 688 and 52 of 701 got 503, against 0 of 1,321 on fcd9a36.
So [the earlier bug](s3-clients-3-backfill-fills-small-node.md) remains for small shares of memory. The changes made for it didn't cause this one: a build from before them failed 162 of 731.

**Cause, not established.** The cores are full, and half of a profile is in `counters.jobs`: folds that judge copies, and `lookUpIDs`. A replica's share is about 11 MiB, so its stream steps often.
The bounds on look-ups (`mostLookups`, urgent jobs) and on queued bulk are each replica's, so a node has 20 times as much ahead of its requests. Nothing paces a backfill by the node's cores or latency, as an import is paced.
`no_majority` suggests that beats or notices are held up for over 750 ms.

**What was tried.** No fix, for lack of time. More memory or more cores avoided it in the runs above.

**Test.** `sim.KnownBugABackfillOnSmallSharesOfMemoryFailsLiveWrites` has four shards on nodes of 256 KiB. Every live write is stored before the backfill, and some are `unknown` or `refused` during it.
In trials of that scene, 29 of 300 failed during a backfill, and none of 300 without one. With 8,000 events, 6 failed on nodes of 1 MiB, and none on nodes of 16 MB. One shard on 256 KiB failed 50, nearly all `refused`.
So in the simulator, little memory is enough. The test starves no cores, and we haven't shown that its cause is that of the real `no_majority`: check a fix on real processes too.
