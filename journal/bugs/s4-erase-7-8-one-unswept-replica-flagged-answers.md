# s4-erase-7 and 8: one replica that had yet to sweep flagged the answers of a sound shard

**Found by** a tester of erasure, on real processes. The last release does the first too.

**How it showed.** After 70 erasures that were long off the disks, replacing a node made distinct counts `erasing` until the new replica had counted its log a second time.
And a node without room for its sweep flagged 180 of 600 reads through the other nodes, for as long as it stayed full. A dead node flagged none.

**Cause.** A coordinator takes the first covered values, also if they are flagged and two replicas have `ok` ones. A new replica has no record of a sweep, so it doubts every tombstone that the cluster ever had.
Past 64 of them it doubts every distinct count. The manual said 128 in one field, but a tombstone doesn't say which field it is for.

**Fix.** Beats say how many tombstones a replica has recounted for. One that a majority of the others is ahead of gives no values, like one with a damaged run, and still stores and covers.
Any majority that takes a frame then has a replica that answers.

| option | why not |
| --- | --- |
| The coordinator waits for a second reply | It needs a time limit for when only one replica gives values, and a new case at the deadline |
| Beats only say "I have doubts" | Just after a tombstone, each replica's news of the others would be old, and all three would be silent. Counts give a strict order |
| A new replica skips the doubt, since the log that it copied was swept | It would have to prove that, also over restarts, and does nothing for the full node |
| It serves only once it has swept | A lost seat would take twice as long to make good |

**What is left (s4-core2-1, open).** With another replica down or new as well, one that has yet to sweep answers, and may be first. The fix's tester drained all three nodes in a row, and 2 to 18 reads of 750 to 3,000 were flagged.
A single better peer isn't enough to be silent for, since a caller may not reach it. Holding a shard's next move until its sweeps end would let a full disk, or steady erasures, block the drain of that very node.
That has since been done: a new replica [copies](../rebuilding-by-copy.md) corrected runs, or corrects its own before it is ready (`sim.OldErasuresFlagNothingWhileMostReplicasAreNew`).

**Cost.** One number in a beat, and a look at the peers for each frame. The last replica to finish a sweep gives no values until it has, so the shard's tail is that of two replicas.

**Tests.** `sim.OneReplicaThatCannotSweepFlagsNothingWhereNoKeysAreLeft` and `OldErasuresFlagNothingWhileAReplicaIsRebuilt` failed before. The second first passed on the old code, since a restart in the simulator let the sweep go.
