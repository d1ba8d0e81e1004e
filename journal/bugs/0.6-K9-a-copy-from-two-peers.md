# A copy from two peers could join files of two histories

**Found by** [a second reading](../second-readings.md). It was never staged, and we didn't stage it now: we tried to rule it out, failed, and removed the mechanism.

**The suspicion.** A borrower took old segments from a second peer, and joined them to its lender's if both had the same term at the seam. It dropped them if the two loans had different Raft terms.
But a shard that goes on after an accepted risk counts its terms on from the surviving log. So it can reach the very term, and the same indexes, under which the second peer listed its files. A borrower that stays up meanwhile then passes both checks, and its log has other entries than the runs that came with it.

| option | outcome |
| --- | --- |
| Compare the two loans' resumes, which have random names | Not built. It would be a fifth rule for joining two replicas' files, after those for terms, amendments, sweeps and the seam |
| **Copy from one peer** | Chosen. All files then come from one loan, which is one state of one log |

**Cost.** In [its only trial](../rebuilding-by-copy.md#from-both-peers-at-a-steady-pace), the second peer sent a seventh to a fifth of the bytes, and was never timed alone. A log that is nearly all segments could have had up to half from it. We didn't time the copy without it. Release 0.6 has the code.

A log that 0.6 has joined still opens, and its seams are still swept. A copy that 0.6 began goes on without the second peer's files.

**Tests.** `sim.ACopyOfManySegmentsIsSoundAfterAFault`, `shardlog.ASplicedLogHasEachEntryOnceAndKeepsNoneThatIsErased` and `shardlog.AnErasureTakesAnEntryOutOfTheFileBeforeASeam`. None can show the suspected bug, whose code is gone.
