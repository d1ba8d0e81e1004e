# s3-moves-6: on full cores, a restart during an import flags answers (mostly fixed)

**Found by** the tester of [longer turns for the log](s2-core-3-backlog-outlasted-starvation.md): 7 runs of 7 with that change, and none of 5 without.

**How it showed.** Three nodes, three shards, 5,000 events a second and an import share three cores. After 35 s of pauses, one node is killed and started. Thousands of answers are then flagged, in bursts. None is wrong.

**Our wrong guess** was that the longer turns caused it, and we meant to shorten them. The tester's script was lost, so we wrote the scene again, with an import that lasts throughout.
It then failed without the longer turns too, and worst on the last release. With a sixteenth of the import's least rate it all but passed.

**Cause.** An import never went below 2 MiB/s on a node, whatever that did to requests. And a node that was catching up answered no calls, so it took itself for idle and set no limit at all.

**Fix.** While a node declines frames for overload, or its calls take over 10 ms and twice as long as usual, the rate falls as far as an eighth. It stays high enough to empty its queue in 40 s,
since a chunk that times out is sent again while its offers still wait. A node that declines frames isn't idle.

Of 350,000 requests in 70 s, on a machine that was busy with other work:

| build | `refused` or `unknown` | not answered within the generator's second | the node was ready after | rows imported |
| --- | --- | --- | --- | --- |
| fcd9a36 | 116,000 and 203,000 | 0 | over 30 s | 0.2 to 0.3 million |
| before | 11,000 to 62,000 in six runs | 2,700 to 29,000 | 27 s or more | 1.4 to 2.7 million |
| before, with short turns | 14,000 | 24,000 | over 30 s | 2.3 million |
| slower only for slow calls | 4,800 to 16,000 in three | 0 to 1,300 | 7 to 15 s | 1.4 to 1.9 million |
| the fix | 0, 0, 441 and 1,566 | 4,000 to 21,000 | 13 to 21 s | 0.6 to 0.9 million |

**What is left.** While the node catches up, requests on those cores can still take over a second. The generator shared them too, and we didn't tell its lateness from the nodes'.
No test shows that: the simulator charges no time for CPU.

**Cost.** An import beside requests that suffer takes up to eight times as long.

**Test.** `node.AnImportGivesWayToRequestsThatItHarms`. The former rate could be nothing between zero and its floor, which three of its five steps expect, and a node without calls had no limit.

## The slower import timed out (s4-bulk2-2)

The fix's tester imported into 20 shards beside slow batches, and the import exited 1 after four minutes. The queue that sets the floor had only the rows for home shards.
Those for other shards, several times as many, join it later and go first. They now count from the start, so with many shards an import hardly slows. `node.AnImportsQueueCountsTheRowsThatWillGoAheadOfIt` failed before.

**That fix isn't confirmed on real processes.** The tester saw the timeout on a healthy cluster only once. On four cores the script passes with and without the fix. With three nodes on two cores the import times out either way,
and 25 to 56% of live events aren't stored. It also failed on crowded cores before imports slowed at all. Nobody ran that load without the import, so it may be plain overload.
