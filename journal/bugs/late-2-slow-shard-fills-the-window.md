# late-2, K39: a slow shard, or one token's flood, got other calls refused

**Found by** a tester of the fixes (late-2), and in the list of known bugs (K39).

**How it showed.** While two nodes of one shard kept stalling for 0.6 s, about 1,010 of 1,600 events for a healthy shard were refused.
While one token posted batches of 1,000 on 24 connections, another token's single events through the same node were refused with them.

**Cause.** A pool had one window and one queue, which knew neither a call's caller nor its shard. Whatever held the window held up all calls, and the queue shed them alike.

**Fix.** Calls that don't fit wait in a *flow*, one for each caller and shard, and only a flow's own backlog starts its shedding. Each flow has a reserve, an equal part of half the window, which it may fill though the window is full.
A coordinator counts the calls that wait for each shard, by caller. A node gives each token's name a caller number. While all calls fit, they leave from one line as before.

**A sibling.** A shard without calls counted as keeping up, which turned off [the rules for timeouts](s1-callers-2-slow-shard-starved-short-timeouts.md). That was so that a caller could find out about a shard that it seldom calls. The reserve does that now, so a shard must have answered in the last second.

| rejected without a trial | why |
| --- | --- |
| Only taking turns at the room | Room comes in bursts, or not at all while a shard stalls, so a light caller would still wait over 5 ms and be shed |
| Reserves that add up to the whole window | New calls could keep them all full, and calls that need the common room would never leave |
| Detecting a slow shard by its delay | At 100,000 calls a second the window is full in 20 ms |

**What went wrong first.** A stand-in didn't inherit its call's caller, so that caller's count never came down. The test of the counts caught it before any run.

**Measured** on four cores of a shared machine, one run each. The scorer's share of events stored:

| three nodes, TLS | before | after |
| --- | --- | --- |
| `--memory 1GiB`, both tokens at one node | 37% | 100% |
| `--memory 384MiB`, both at one node | 80% | 100% |
| `--memory 384MiB`, the scorer at another node | 100% | 87% |

The script of late-2 stored all 1,600 events in three runs. Those of s1-callers-1 and 2, s1-clients-3 and 4 and stress-2 passed.

**Cost.** Two atomic additions for each shard of a call, and a map look-up for each HTTP or gRPC request. There is no new lock, and flows allocate only as a backlog grows.
With 25,000 events a second offered to three nodes with 8 shards, on a busy machine, the median of 17 runs stored 10,400 a second before and 10,700 after. Both had runs of under 5,000. Throughput below overload wasn't measured.
Calls in flight can exceed the window by about a half. Under overload, calls for different shards may leave in another order than they came.

**Tests.** `pool.OneCallersFloodGetsNoOtherCallersCallRefused` and `pool.CallsThatWaitForASlowShardGetNoOtherShardsCallRefused` fail with all calls in one flow, and the idle case of `coordinator.TimeoutsHoldACallerBackOnlyIfNoShardOnOtherNodesKeepsUp` failed before.
`pool.TwoFloodsGetEqualShares` and `coordinator.ACallCountsAsItsCallersWaitForAsLongAsItIsInFlight` test new code. Only the runs above show that a node tells its tokens apart.

**Left for later.** A replica whose memory was full declined every caller's writes. That is the likely cause of the last row, where the scorer's node had no backlog, and the flood had stored more in that run.
We thought that a fair share there needed a change of the protocol. [It didn't](K39-a-flood-filled-the-replicas.md).
