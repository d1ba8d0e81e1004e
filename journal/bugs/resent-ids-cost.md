# Resent ids cost ten times what fresh ones do

**Found** as a lead in [a slow recovery](s2-core-3-backlog-outlasted-starvation.md). A resent id's older copies are read from whole log entries, which took a quarter of the nodes' CPU.

**Measured** alone, once, on three nodes of 128 MiB with two features, which shared three cores with their callers.

| events | a node's CPU for each | a scorer's p99 meanwhile |
| --- | --- | --- |
| 400,000 fresh ones | 10 µs | 39 ms |
| 100,000 of them again, in order | 100 µs | 249 ms |
| another 100,000 again, shuffled | 178 µs | 362 ms |

Every resent event was stored as a duplicate, every event of the scorer was stored, and a recompute had ended about a second after the last resend.
So it is a cost, and no lasting outage. Nothing was changed.
