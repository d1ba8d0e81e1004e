# A burst that lasts a minute

**Problem.** At 500,000 events/s, 12 seconds had a p99 of 3.6 ms, but [a minute was only 97% `ok`](timing-0.4.md#the-second-comparison). An older build had answered all of it.

Unless stated, runs had three nodes of seven cores on a quiet machine with one disk, and are single. Times are in ms. A star marks over a tenth of a core of steal.

## The cause

We didn't bisect. A script printed each second's p99 beside one node's metrics and its threads' CPU.

| second | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| millions of rows that the stream lacks | 4.5 | 5.5 | 8.5 | 9.5 | 10.6 | 11.5 | 11.9 | 12.5 |
| its cores | 0.51 | 0.30 | 0.64 | 0.68 | 0.69 | 0.40 | 0.88 | 1.07 |

**The stream never kept up.** It did about 330,000 rows a second on one thread, and was first pressed when the budget was nearly full. Writes were declined from the 38th second.

It is pressed, and gets a helper, when a step is slow beside the time in which a step's rows came. For that time it took the age of the oldest waiting row.
But a step is at most 256 MB. So the further behind it was, the more time a step seemed to have. Small nodes hid that, since their budget holds only three steps.
It now takes one step's share of that age.

**Wrong guesses:** that the recompute's catching up, the one budget or its warning had broken it. It failed without catching up too.
The older build had the same fault. Its stream had the whole eighth of the memory, so it probably just lasted the minute. We didn't test that.

## Trials

| | s | `ok` | p99 | p99.9 | the stream's cores | millions behind at the end |
| --- | --- | --- | --- | --- | --- | --- |
| as it was* | 60 | 94.6% | | | 0.7, then 1.1 | 13.2 |
| the recompute doesn't catch up* | 60 | 93.2% | | | 0.7, then 0.9 | 12.5 |
| nor are waiting runs merged* | 60 | 91.7% | | | 0.7, then 0.8 | 12.9 |
| the right time decides only on a helper* | 61 | 96.7% | | | 0.7, then 1.0 | 12.7 |
| and on the disk's quickest lane | 61 | 99.97% | 35 | 247 | 1.1, then 0.8 | 9.4 |
| the right time decides on pressing too*, with 3.75 cores stolen | 61 | 99.3% | 91 | | 1.0 | 11.3 |
| **the same, with no catching up and no merge of waiting runs** | 61 | all | 9.9 | 26 | 1.2 | 5.4 |
| neither of those, and steps of a third of the size, not pressed early | 49 | all | 6.7 | 17 | 0.6, then 0.9 | 12.9 |

A helper alone gains nothing, since the step then waits for its turns at the disk. In the fifth row the recompute took 0.55 cores from the 37th second, and the tail followed.
So a pressed step makes the recompute rest, and waiting runs are merged at 20 in place of 12. A minute leaves 15.

The last row has the best tail, with a third of its seconds at 2.2 ms or less, but only by running into debt. It would have failed before the minute's end.

Nodes of eight cores left the generator seven, and it was then 78 ms late at p99*.

## The checker's stalls

With the files in RAM, three of the six worst tenths of a second had a sender in page faults for 9 ms. The checker kept a key's distinct members in the key's own table, and a hot key's doubled under its lock.
Members are now spread by their own names. It checks just what it did before. That gain is the generator's, and not the product's.

## Usual threads, and the judge

Any worker thread took any share, so a share's busiest cache lines moved from core to core. Now a thread leaves another's share for a moment.
These ran on one node of seven cores at 420,000/s on a busy machine. The variants took turns of 53 ms within one run, so they met the same steal.

| | time spent counting | time spent judging ids |
| --- | --- | --- |
| **a share is left to its usual thread for 5 µs** | −5% | 0 |
| for 30 µs; for 100 µs | −5%; −5% | |
| with those two, a frame's rows are fetched before they are judged | | +1%; +4% |
| **the judge has a usual thread too, which keeps to it** | 0 | −7% |
| **rows and the id table's parts are both fetched first** | +1% | −4% |
| the last two together | 0 | −10% |

**Wrong guess:** that the judge waited for the rows, as its profile said. With those fetched, the same time showed up on the table's parts, which the last thread had changed.
Its cost rises with the tiers that a burst leaves: from 0.6 µs an event to 1.0 within 35 s.
