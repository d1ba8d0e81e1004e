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
But a step is at most 256 MB. So the further behind it was, the more time a step seemed to have. Small nodes hid that, since their budget holds only a few steps.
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
So the recompute must rest, as it does beside a pressed step, and waiting runs are merged at 20 in place of 12. A minute leaves 15.

The last row has the best tail, with 14 of 48 seconds at 2.2 ms or less, but only by running into debt. It would have failed before the minute's end.

Nodes of eight cores left the generator seven, and it was then 78 ms late at p99*.

## The checker's stalls

With the files in RAM, three of the six worst tenths of a second had a sender in page faults for 9 ms. The checker kept a key's distinct members in the key's own table, and a hot key's doubled under its lock.
Members are now spread by their own names. It checks just what it did before. That gain is the generator's, and not the product's.

## Usual threads, and the judge

Any worker thread took any share, so a share's busiest cache lines moved from core to core. Now a thread leaves another's share for a moment.
These ran on one node of seven cores at 420,000/s on a busy machine. The variants took turns of 53 ms within one run, so they met the same steal.
The first three rows are one run, and the others a second, on top of the first row. Its generator was 64 ms late at p99, and 3.3% of its calls were refused as `overloaded`.

| | time spent counting | time spent judging ids |
| --- | --- | --- |
| **a share is left to its usual thread for 5 µs** | −5% | 0 |
| for 30 µs; for 100 µs | −6%; −6% | |
| with those two, a frame's rows are fetched before they are judged | | +1%; +4% |
| **the judge has a usual thread too, which keeps to it** | 0 | −7% |
| **rows and the id table's parts are both fetched first** | +1% | −4% |
| the last two together | 0 | −10% |

**Wrong guess:** that the judge waited for the rows, as its profile said. With those fetched, the same time showed up on the table's parts, which the last thread had changed.
Its cost rises with the tiers that a burst leaves: from 0.6 µs an event to 1.0 within 35 s.

## With all of that

These had the fix, the checker's change, the usual threads, and folds that read fewer runs. No answer was wrong.

| | s | `ok` | what happened |
| --- | --- | --- | --- |
| as it is now, with a timeline* | 61 | 96.4% | For 36 s all were `ok`, and the median second had 3.6. Then the disk slowed |
| steps of half the size, and random* | 61 | 95.9% | The same, from the 37th second |
| no helper until the memory is nearly full | 61 | 99.2% | The disk slowed from the 28th. The budget was full in the 60th |
| steps of a third to all of the size, at random, with a timeline | 37 | all | For 34 s the median second had 2.3. Then one write took 44 to 61 ms on all three nodes |
| as it is now* | 61 | 81.8% | Ten seconds had 2.0 to 11. Then 5 to 10 cores were stolen |
| the same, with the files in RAM* | 61 | not all | **Ten seconds had 1.4 to 2.0.** Then 4 to 10 cores were stolen |
| the peak for the next minute* | 61 | all | 6.0, and 0.8 to 1.2 while no cores were stolen. The recompute ended 67 s behind |
| random steps again* | 61 | 99.9% | 55 |

**So the stream keeps up on a calm machine, but only one whole minute has been all `ok`:** the trial above. The senders are now 0.14 to 0.9 ms late at p99 on a calm machine, from 1.4 to 3.6.
Random steps keep the replicas from writing at the same moments. They weren't kept, since their good run also had less steal than the one it compares with.

**The one disk is too slow on some hosts.** Each node writes about 65 MB/s to its write-ahead log, 48 to its shard log and 70 to runs and tiers, so three write 550.
With no steal, the mean sync went from 0.5 ms to between 3.5 and 7.3, and the three then wrote about 420 MB/s. On another host, three plain `dd` with direct I/O fell from 500 MB/s to 350 after 16 s.
Probably the host's cache had filled. We couldn't look there.

The product stands that badly. Answers were refused while a third of the budget was free, since the pressed stream shares the log's lane and speeds up as it falls behind.
The slowest calls then waited over 100 ms in their clients' queues.

One node of 16 cores stored 1,004,000/s for 13 s, all `ok`, at a p99 of 11.

| there, with a timeline | cores | |
| --- | --- | --- |
| the judge | 0.46 | That would allow 2,200,000/s, with its four runs. Frames that queue are cheaper to judge than the burst's, at 0.75 to 0.9 µs |
| eight workers | 3.85 | |
| the loop | 0.96 | at 31,000 frames a second. It could take more only in larger frames |
| the stream | 0.3, then 0.8 | It ended 13 million rows behind, so that rate isn't sustained |

## Against the roofline

This is a profile of one node of seven cores at 300,000/s, on a busy machine. The stream's line is from one at 420,000/s.

| µs for an event | measured | roofline | where the rest goes |
| --- | --- | --- | --- |
| the loop, without polling or peers | 1.7 | 1.1 | Socket writes take 0.57, and submitting the sync 0.28. Both go by frames |
| judging ids | 0.85 | in the loop's | The tiers' filters take 0.23, ids that come again 0.18, and decoding 0.09 |
| counting | 4.4 | 1.0 | Changing and reading records takes 2.2, finding them 1.5, and hashing keys 0.63 |
| the stream | 2.5 | 0.5 | Dealing rows takes 0.83, adding up 0.62, finding and judging copies 0.5, and writing the run 0.38 |
| compressing and writing the log; the disk's steps | 0.32; 0.32 | 0.2 | S2; a system call for each 64 KiB |
| touching new memory | 0.63 | 0 | A virtual machine's first use of a page |
| marking garbage | 0.02 | 0 | So held frames without pointers weren't built: there is little marking left to save |

| p50 / p99 of a stage, in the calm run of 37 s with its last three bad seconds | ms |
| --- | --- |
| the client's queue | 0.30 / 0.81 |
| to the node; back | 0.12 / 0.44; 0.18 / 1.51 |
| counting | 0.22 / 1.27 |
| the sync, beside that | 0.67 / 6.25 |
| one write of the write-ahead log | 0.40 / 1.12 |
| the floor at 500,000/s, for 2 s on another host | 0.70 / 1.11; 0.73 / 1.32 |

## Left, largest first

- **The stream should give way at a slow disk while the budget has room.** It needs a lane below the log's, with a pace that follows the sync's time.
- **A frame waits for the write in progress, and then for its own.** With the files in RAM, calm seconds met 2 ms. Two writes in flight need [another format](write-ahead-log.md).
- **A burst's first step takes 10 s,** since a step that has begun can't be pressed. That leaves five million rows behind, which a small node has no room for.
- **The pressed stream has little to spare.** Its two threads get 1.2 of the two shared cores.
- **The generator's eight client lanes share six cores,** and displace each other for 80 to 200 ms a second.
- The aged state wasn't timed here.

## The code of the trials

`6f003885` has the first trials and the script that prints each second. `18090bfd` and `42adf521` have the usual threads, and `fcdffbc1` the sizes of steps.
