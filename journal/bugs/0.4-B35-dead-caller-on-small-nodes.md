# A dead caller may get others' writes refused

**Listed** after [an earlier fix](K70-dead-caller-held-the-log.md), when nodes of 1 MiB refused 9 and 31 writes beside a dead caller, and none beside a live one. **Open.**

The scene of `sim.ADeadCallersEventHoldsUpNoOtherWrites` was run at more loads, on three shards, with one seed. Writes that weren't stored:

| counters' memory, events a second | with a live caller | with a dead one |
| --- | --- | --- |
| 1 MiB, 5,000 | 0 | 0 |
| 1 MiB, 6,000 | 631 | 0 |
| 1 MiB, 7,000 | 0 | 125 |
| 1 MiB, 8,000 | 1,319 | 1,166 |
| 1 MiB, 9,000 | 1,250 | 0 |
| 1 MiB, 10,000 | 1,486 | 2,882 |
| 2 MiB, 12,000 | 1,849 | 0 |
| 2 MiB, 16,000 | 8 | 2,307 |
| in all | 6,543 | 6,480 |

Such nodes shed writes from about 6,000 a second, and the rows swing too much to show a few dozen more. They shed more than they did at that fix, when 10,000 a second passed.

**Forty seeds show it.** These are their sums, with 1 MiB.

| build, events a second | with a live caller | with a dead one |
| --- | --- | --- |
| 0.4, 7,000 | 14,257 | 13,889 |
| 0.5, 7,000 | 13,807 | 16,271 |
| 0.4, 10,000 | 20,525 | 32,872 |
| 0.5, 10,000 | 28,563 | 59,690 |
| 0.5 under cluster version 1, 10,000 | 20,743 | 43,869 |
| the same, waiting 40 ms for a confirmation in place of 250 | 48,187 | 39,993 |

So 0.4 sheds from the same rate, and 0.5's changes of admission aren't the cause. Cluster version 2 sheds more at the higher rate. We take that for the stamps, which lengthen these dated rows.

**Cause.** A record may leave RAM only once every write of its epoch, and of all earlier ones, is in the runs. So while a dead caller's write waits for its confirmation, no later record can go, and those fill the budget.

| option | outcome |
| --- | --- |
| A shorter wait | The last row. It is as bad without any death |
| Leave such records out of the budget | Not built. The log also lags under overload, when small nodes pass their memory already |
| Log a caller's writes when its connection closes | Not built, and the next to try. It wouldn't help where a machine dies |

**Test.** `counters.KnownBugAWriteThatWaitsForTheLogFillsASmallBudget`.
