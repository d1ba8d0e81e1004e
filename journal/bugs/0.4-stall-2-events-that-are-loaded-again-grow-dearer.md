# Events that are loaded again and again grow dearer

**Found by** the test of the operator's tools. After ten killed restores, restoring 200,000 events ran past 90 s, where it takes 3.

**How it showed.** It needs no kill. One node with 200 MiB imported the same 200,000 events nine times, and each import ended. These are seconds of CPU.

| import | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4 | 1 | 11 | 14 | 17 | 19 | 44 | 43 | 51 | 59 |
| 0.5 | 1 | 12 | 15 | 18 | 21 | 42 | 49 | 45 | 56 |

**Cause.** A restore records its position only after four million events or 1,024 files, and then only as far as a whole round. So one that was killed sends the events again, and each copy is logged.
The request path, the stream and the recompute each look up its earlier copies. Past four, an id is [listed by name](../id-tiers.md), and each look-up asks the tiers for several names too.

**Fix.** The leader [leaves out the rows that its log has](../logging-once.md), so a repeated event costs one look-up on one replica. An event that a lifetime feature takes is still logged again, unless its last copy is very recent.

**Test.** `sim.EventsThatAreLoadedAgainAreNotLoggedAgain`.
