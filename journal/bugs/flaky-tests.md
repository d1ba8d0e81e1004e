# Tests that failed now and then

**Found** by CI, and then by running each of its steps many times, on few cores and on many, idle and loaded.

## The stream's lag in `TestFaultsMoveTheMetrics`

CI ended with `stream_behind_rows is 0`, under the race detector. The test sent three events, and expected that they would wait 20 minutes for the stream.

**Cause.** A shard makes a run whenever its log's time has moved by an hour. A new log's time is zero until its first rows, so those are streamed as soon as
they are on disk. The test passed only if it read the metric within that tenth of a second, or if an event came after the step. With a pause of a second before the reading, it failed 8 times of 8.
The early run is harmless, so the product is unchanged.

**Fix.** The test sends events until the metric shows that some wait. The audit must then bring it to zero, as before.

## `status` through a removed node

`growth.ARemovedNodeIsNotReadyAndHandsOutNoMap` failed in the second whole run: the removed node's `status` never said that it was removed.

**Cause,** in the product. Usually the members drop a node before it sees the map that lacks it, and its own line in `status` then says so.
If it does get that map, it has no line, and showed a healthy cluster without a word about itself.

**Fix.** `status` begins by saying so, and its JSON has `removed`. `admin.ANodeWhoseOwnMapLacksItSaysThatItWasRemoved` has that order for certain.

## The stalled export

`server.AStalledExportDoesNotKeepAReplicaClosed` failed once while its process was being paused at random: the export ended without a reason.
It filled the disk, and took the node's being unready for a sign that the replica had closed. But a full disk makes a node unready before any write has failed, and
the test could make room again first. It now makes syncs fail, and waits until that replica has closed. It still hangs without the interruption that it tests.

## A rolling restart beside a replica that is behind

`growth.RollingRestartFlagsNothing` failed twice while the machine's disk was slow. Each time five writes with a timeout of 5 s ended as `unknown` and `catching_up`, after about 400 ms.

**Cause,** in the product. A replica that is half a second behind steps aside while the other two serve. When one of those stops, it takes up to 300 ms to miss it.
But a caller with over 96 calls in flight gave a shard up after 250 ms. The simulator showed the same with disks that took up to 700 ms, and nothing with 400.

**Fix.** A caller waits 500 ms for a shard of which a replica says that it is catching up. Our first version waited that long for any shard in trouble,
and `coordinator.WritesThatAShardCannotStoreDoNotPileUpThoughItAnswersReads` failed. A replica could instead notice at once that a link has closed, but a frozen peer closes none.

**Cost.** While a shard really is down and one of its replicas is catching up, a busy caller's calls for it wait 250 ms longer, once.

**Test.** `sim.AStopBesideAReplicaThatIsBehindFailsNoCall` stops the peer at ten moments between two beats. Five of them failed before.

## The fault test's 90 s

`faulttest.ShortRun` takes 23 s alone, and took up to 76 s beside the other packages on a busy machine. With two suites at once, or a stalled disk, it was ended at its limit of 90 s.
We first blamed the `syncfs` at each start, which took up to 11 s where an `fsync` took 0.07. But a build that synced only its own files took as long: 69 and 139 s, against 71 and 138.
Since [background threads have their share of a core](K69-starved-threads-stopped-the-node.md) it has taken 53 to 77 s, at nice 15 beside other work, and a build without any sync was 1 and 7 s quicker.

The limit was a timed assertion on work that the CPU bounds, and we found no stall behind it. The fault test allows each of its 27 waits two minutes, and the Go test allowed 90 s for all of them and the checks.
The requests come at a fixed rate, so a slow run also has more to catch up on and to check. With the three nodes and the callers on one core, and the same seed, one run each:

| requests a second | the run | its CPU time | the longest wait | promises |
| --- | --- | --- | --- | --- |
| 500, as in the test | 141 s, about 15 of them for the checks | 136 s | 12.6 s | all kept |
| 150 | 34 s | 30 s | under 2 s | all kept |

It was ended once more beside the growth tests on two cores, 41 s after its last fault. That run left no record, and the first one above needed 45 s from there.
Now each wait in the record has a minute, and the whole has only the limit of `go test`. The 90 s had left one stall 67 s, so no single stall passes that failed before. Several shorter ones now do.

## A lost event that nobody could notice

`load.EveryFlawIsCaughtOnAClusterWithHistory/loses_events` found nothing wrong on two busy cores. It sends for half a second, and the starved model's answers took one or two.
A loss shows only to a request that follows an acknowledgement, and hardly any did. The flawed model now makes the sender wait while 32 requests are unanswered.
Beside six busy loops on its core, the test failed 1 run of 6 before, and none of 26 after.

## The runs

All were on a machine that others kept busy, and the whole ones at nice 15.

| what | runs | with a failure |
| --- | --- | --- |
| every package but the simulator | 24 | 7: the removed node, the rolling restart with the fault test's limit, that limit again, two with a test that another change had just broken, and two that are described below |
| the race detector's step | 8 | 0 |
| the packages that use real time, with the test's process paused at random for up to 0.4, 1.2 or 1.5 s | 3 | 1: the stalled export |
| chosen packages on one, three or four cores | 3 | 1: the rolling restart, and time limits while the disk stalled |
| the packages that use real time, 4 or 15 times over | 2 | 0 |
| the benchmark's tests, the TypeScript example, the chart and the installation | 2 | 0 |

Two whole runs failed for causes that weren't traced. In one, before that change to background threads, `growth.DeadNodesAreReplaced` had 85 answers flagged `no_majority`.
In the other the whole machine stood still for up to 2 s at a time, two separate runs stalled together, and several tests ran out of time.
