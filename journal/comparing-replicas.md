# Comparing replicas

**Problem.** A wrong figure with valid checksums, from a bug or bad memory, was found only when somebody ran an audit. Replicas recompute at
different positions, so their batch views are almost never comparable.

| option | why not |
| --- | --- |
| A running digest, updated by each recompute | It describes what was written, not what is stored. Expiry and compaction differ between replicas too |
| Every replica audits itself on a timer | Exact, but it reads the whole log each time, in several passes once the copies outgrow memory |
| A log entry at which all recompute, and digest their stored buckets | Chosen: one extra recompute in twenty, and one scan of the batch view |

Neither of the first two was built. A digest only says that two replicas differ, so the one without a majority audits itself before it repairs, and a sound
replica is never rebuilt. The simulator runs rounds under all its faults, and fails on any difference, which guards against false alarms.

A replica served during that audit, which [proved wrong](what-belongs.md#the-odd-one-out).
