# Why a replica stayed behind under overload

**Problem.** On [18 machines](scaling.md#a-million-events-a-second), two replicas that were starved once stayed behind for 100 s, at under half their peers' CPU.

We reproduced it with nodes of two cores and 256 MiB, which were offered 160,000 events/s and stored about 50,000. One was paused. All figures are single runs, with 1 to 3 of 14 cores stolen.

## Causes

| cause | change | its own gain |
| --- | --- | --- |
| A replica under 10 s behind caught up by the request path, which is hardly quicker than its saturated peers' | The time that it has spent on that counts as lag, so it soon skims | not timed alone |
| The leader gave way after each 64 KiB that it read. On full cores that costs milliseconds | It doesn't for the part that makes up for the log's growth | in a test, 63 times in 4 MiB, and now at most 4 |
| It rested as long as a message took, even one that its cap of 4 MiB had cut short | Such a message earns no rest | in a test at 50 MB/s and 45 ms away, the lag grew from 600 entries to 928 in 3 s, and now falls under 300 |
| By the time that a slow member answered, the leader's tail in memory had moved on | The tail waits for a member that is nearly level | in a test, it was still fed from the disk after 3 s, and now isn't |

The last three were found by reading, and each is shown only by its test. Together, after a pause of 7 s:

| | entries behind after 1, 10 and 20 s | ready | stored a second | `unknown` |
| --- | --- | --- | --- | --- |
| before | 1,003; 911; 609 | not in 25 s | 51,100 | 15,508 |
| **after**, with others' changes of the same hour | 1,090; 363; 11 | after 21 s | 51,300 | 4,651 |

While it skimmed it used a quarter of its cores, and got about 1.6 times the log's growth. So the leader's guarantee of 1.5 is what counts under overload.
Afterwards it was cold, and stepped aside again for three seconds, but stayed within a second of the others.

| also considered | why not |
| --- | --- |
| Slow the shard down until the third is level | One slow node could then throttle a shard |
| Skim from a second behind | A short pause at the peak is [cheaper by the request path](skimming.md) |

## The network rests while the leader reads

A turn was a read, a send and a rest as long as the send. The read now counts as rest. With six cores and files in RAM, away for 18 s at 75,000/s, a skim went from about 1,400 to 1,650 entries a second.
The node was ready after 4.5 s in place of 4.9, sampled every 0.4 s.

## Twice saturation

Nodes of two cores and 512 MiB were filled until they evicted, and then offered 138,000/s for 40 s, on a busy disk. They served 70,000 a second at first and about 40,000 at the end, with single seconds of 27,000.
So 90% throughout is missed. In the runs above the rate fell as cold loads rose and resident keys fell, so saturation itself probably falls with so little memory.
The three took 1,480 MB of their 1,611. From 1 s after the load fell every answer was `ok`, but p99 was 8 to 24 ms for the remaining 7 s, against 5 to 11 before.

**Wrong guess:** that with one node away, a full replica that can't fetch stalls its peer's cover. One such run served nothing for 3 s. Neither the simulator nor five runs with the files in RAM showed that, so it was probably the shared disk.
