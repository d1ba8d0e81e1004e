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

## A wrong resident record

An audit found one, and left it in service. Resetting the key as a [correction](records.md) does would have been wrong: its `distinct` members have records of their own, which
the audit doesn't compare and which don't name their key, and a right key with wrong members goes wrong at the next event. So the replica opens its files again, as after
any passing fault, which drops every resident record and keeps the runs. It does so only if the runs agree with the log, since otherwise the resident record may be the right one.
