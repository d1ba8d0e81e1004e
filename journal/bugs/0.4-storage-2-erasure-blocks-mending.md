# With a node down, work that had met damage never went on

**Found by** the test of aged storage, on real processes.

**How it showed.** With one node down, an erasure met a flipped bit. 161 of 200 reads were still `erasing` 40 s later.

**Cause.** [The mend was blocked](0.4-core-6-erasure-blocks-the-mend.md), but a mend alone wouldn't have done. A job that failed never called back, and relied on the replica's opening its files again. One that can't be spared doesn't.

**Fix.** A counters' job that meets a damaged file of the log reports it and is kept, as one that finds the disk full already was. The mender has it run again. So are the judge's look-ups. A round of delivery that can't be read frees its shards, and is tried a second later.

We had planned to pass each job's `done` an error. That needs an undoing for each of about fifteen jobs, most of which could only start again anyway. Keeping the job does that in one place.
A logged value is the exception, since its caller has had the error.

**Cost.** A kept job holds its runs on the disk. The replica still opens its files again once it can be spared, and is unready until then.

**Tests.** `sim.WorkThatMetDamageGoesOnAfterAMendThoughTheReplicaIsNeeded`, and the cases of `sim.DamageThatAnErasureFindsIsMendedInPlace` with one node down. The delivery has no test of its own.
`sim.ARecomputeEndsWithDamageThatCannotBeRepairedYet` now withholds the peer's entries, since its damage could otherwise be repaired.
