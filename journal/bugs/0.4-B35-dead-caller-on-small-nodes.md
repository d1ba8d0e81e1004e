# A dead caller may get others' writes refused

**Listed** after [an earlier fix](K70-dead-caller-held-the-log.md), when nodes of 1 MiB refused 9 and 31 writes beside a dead caller, and none beside a live one. **Neither shown nor ruled out.**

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

Such nodes shed writes from about 6,000 a second, and the rows swing too much to show a few dozen more. They shed more than they did at that fix, when 10,000 a second passed. That wasn't traced.
