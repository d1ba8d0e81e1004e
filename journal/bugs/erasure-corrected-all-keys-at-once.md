# An erasure corrected all its keys at once

**Found** while [bounding the memory](stress-1-storage-3-4-memory-bound.md). Erasing a device that 500,000 cards had used took a node to 566 MiB, with a `--memory` of 256.

**Cause.** A sweep listed every key and member that the erasure changed, and then queued a correction and read a record for each, resident or not: about 750 bytes a key.
The keys whose extremes had lost a copy were listed in the same way.

**Fix.** A list that outgrows 1/32 of the replica's memory goes into a Bloom filter. An absent record is always right, so the workers drop whatever the filter names.
Only those that rows outside the runs have touched must stay, and one sort of those rows gives them anew.

| option | why not |
| --- | --- |
| Correct the keys in steps | Once the new runs are published, a read no longer finds the erased member by which it flags a value |
| Open the files again | All replicas of a shard sweep at about the same time, and would leave service together |
| Hold back only the keys that the filter names | A member's record doesn't name its key. One that the filter names by mistake would be replaced while its key went on counting |

**Cost.** The replica's workers pause for that sort and one pass over their tables, and the dropped keys are cold. Smaller corrections are as before.
The test's node now peaks at 156 to 210 MiB, and that peak is the import's.

**On the way.** The property test, whose small memories now take this path, failed in seeds 1061 and 1882. The log had expired by a month while the sort was held back, and a read from before
that was answered from the result. A listed correction never met this, since the worker goes on and learns the new horizon. The result now carries its own.

**Tests.** `velocity.ErasingAMemberOfManyKeysStaysWithinTheMemoryBound`, `counters.ASweepCorrectsMoreKeysThanItCanList`, and `counters.EveryReadAgreesWithARecountWhateverThePathsAreDoing`.
