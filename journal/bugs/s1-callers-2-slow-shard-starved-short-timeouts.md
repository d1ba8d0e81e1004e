# s1-callers-2: with short timeouts, a slow shard got a healthy shard's events refused

**Found** by a tester who read the fix of [stress-2](stress-2-K20-overload-feeds-itself.md), which caused it. It was in no release.

**How it showed.** Six nodes had two shards, and two nodes of one kept stalling for 0.45 s. A client with a 30 ms timeout sent that shard 10,000 calls a second. About 1,000 of its 1,600 events for the other shard were refused.

**Cause.** Every timeout was taken for a sign that the whole cluster was overloaded. It left a stand-in in the caller's one window, and closed that window.

**Fix.** A coordinator keeps a score of each shard's latest calls. A timeout leaves a stand-in, and counts towards closing the window, only if every shard on other nodes is slow too.
A shard that has had no calls counts as keeping up, or a caller with little traffic for it could never find out. Where all shards have the same nodes, nothing changes.

**Afterwards** all 1,600 were stored, with writes and with reads to the slow shard. The script of stress-2 passed. So did these variants with 50 ms timeouts, one run each on four cores:

| nodes, shards, light load | `ok` in the first 5 s after the burst | in the next 5 s |
| --- | --- | --- |
| 3, 20, 2,500/s | 100% | 99.3% |
| 6, 8, 1,500/s | 98.2% | 99.6% |
| 6, 20, 1,500/s | 97.1% (98.3% before this fix) | 100% (100%) |

**Rejected without a trial.** A bound on each shard's stand-ins would have to refuse every write that needs the slow shard. Most events need several shards, and would lose the healthy ones' values.

**Cost.** While only some nodes are slow, a caller's timeouts don't hold it back from them, as in the last release. Only their replicas' declines do, and events that timed out aren't confirmed, so they are delivered.
A cluster with only some of its nodes overloaded wasn't measured.

**Test.** `coordinator.TimeoutsHoldACallerBackOnlyIfNoShardOnOtherNodesKeepsUp` failed before: all 100 timeouts of one shard filled and closed the window.
