# While erasures kept coming, no erased hash left the disks

Found by the test of the last fixes. 0.6 has it too. With 600,000 events and an erasure every 0.4 s, `erase --wait` said after 70 s: "188 stored, 184 in effect, 0 gone from every disk". All was swept 7 s after the erasures stopped. A correction takes about a minute at full size, so by arithmetic one erasure a minute would do it there.

**Cause.** Corrections, sweeps and audits share a node's one lease on long jobs, and it had no queue. `Eraser.Tick` asks for a correction first, so a replica took the lease again whenever a tombstone had come during the last one.

**A wrong guess.** We had seen this, couldn't show it in the simulator, and took it out of the known issues. `sim.ErasuresLeaveTheDisksWhileMoreKeepComing` passed only because its corrections take less than a round.

**Fix.** `files.Lease` goes to the waiting job that has had it for the least time. That also mends [final-5](0.6-final-5-steady-erasures-starve-the-other-shards.md). We thought through three other ways, and built none:

- First come, first served. A sweep takes the lease for each segment, so it would do one segment for each correction.
- A rest after each correction. Two shards would take turns, and still starve both sweeps.
- A turn as long as the step before it. Of two sweeps, the second would always follow a short step.

**Cost.** While a sweep is under way, a correction waits for up to as long as the last one took.

**Leads.** The same tester saw one erasure take 124 s during a resharding with faults, and "too many keys have an erased member" in the log with under 20,000 rows. With every `Pressing` job delayed by 3 s in the simulator, and a round of erasures each second, the first correction didn't end in two minutes. The last [is fixed](0.6-rounds-of-erasures-hold-the-stream.md), and we have not traced the others.

**Tests.** `sim.AmendmentsThatFollowEachOtherLeaveTheSweepItsTurn` and `files.LongJobsShareTheLeaseWhateverTheirStepsTake`.
