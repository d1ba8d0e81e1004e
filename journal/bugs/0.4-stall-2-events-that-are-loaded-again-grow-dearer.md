# Events that are loaded again and again grow dearer

**Found by** the test of the operator's tools. After ten killed restores, restoring 200,000 events ran past 90 s, where it takes 3.

**How it showed.** It needs no kill. One node with 200 MiB imported the same 200,000 events nine times, and each import ended. These are seconds of CPU.

| import | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4 | 1 | 11 | 14 | 17 | 19 | 44 | 43 | 51 | 59 |
| 0.5 | 1 | 12 | 15 | 18 | 21 | 42 | 49 | 45 | 56 |

**Cause.** A restore records its position only after four million events or 1,024 files, and then only as far as a whole round. So one that was killed sends the events again, and each copy is logged.
The request path, the stream and the recompute each look up its earlier copies. Past four, an id is [listed by name](../id-tiers.md), and each look-up asks the tiers for several names too.

**Open.** No fix was tried. `counters.Sieve` could leave out the rows that the log has, as it does for deliveries. But a home row also drives the delivery to other shards, and backups, so a mistake there would lose events.

**Test.** `counters.KnownBugAnEventCostsMoreOnceItHasBeenLoadedManyTimes`. The second load reads 807 pages of ids, and the eighth 8,464.
