# The caller's CPU

**Partly superseded** by [cover](cover.md), with which a caller merges nothing, and by [the second engine's speed](second-engine-speed.md).

## The problem

The generator and the Go client should drive 500,000 to 1,000,000 events/s from 12 cores, at under 8 µs an event and under 0.1 ms late at p99. No cluster takes that rate, so I measured against
canned nodes that answer each frame after 0.2 ms, with the checker doing all its work but reporting nothing.

The first profile had 23 µs an event and no peak: receiving 5.8, the checker 2.7, spinning at locks 2.1, intake 1.9. A cache line takes 65 or 240 ns to go from one core to another here, and a call's
state passed through four: its caller's, the sender's, and those of two replies.

## What was tried

µs of CPU an event at 250,000 to 300,000 events/s, on seven cores of a busy machine. Each is one or two runs, and the same binary varied by a tenth.

| change | before | after | kept |
| --- | --- | --- | --- |
| Decode frames before the lock, merge the second reply in place, prefetch a frame's calls; answered requests go back to their lane in one list; the checker looks up a key once | 23.4 | 21.3 | yes |
| Prefetch all the rest of a call too | 21.3 | 23.2 | reworked |
| Values of 8 bytes instead of 56, a plan of 4 instead of 24, pooled scratch, the call in one piece | 23.2 | 17.4 | yes |
| One reader takes in the frames that come while it holds the lock, and the sender picks a lane that isn't busy | 15.3, 16.3 | 14.7, 15.3 | yes |

**Wrong guess:** that prefetching would hide the misses. Each line still costs, so only having fewer helped. The second row also allocated by mistake: a generic function made its list escape.

## Pacing

Lateness at p99 in ms, at 10,000 events/s on a real cluster, one run of 3 s each.

| pacer | late |
| --- | --- |
| Sleeps until the request is due | 0.94 |
| The same on a thread of its own; and with a scheduler slice of 100 µs | 0.67; 0.68 |
| On a core that the process's other threads avoid; and spinning there | 0.49; 0.75 |
| **A thread of its own, and naps of 20 µs** | 0.45 |

## Where it stands

Twelve cores of a quiet machine, canned nodes, two runs of 4 s each. *After* is `f889eb4`, which lacks the table's last change. CPU includes the naps and the start-up.

| events/s | p99 ms, before | after | late at p99, before | after | µs an event, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 1.34, 1.30 | 1.05, 1.03 | 0.36, 0.33 | 0.19, 0.19 | 62, 57 | 49, 49 |
| 250,000 | 1.74, 1.90 | 1.69, 1.68 | 0.48, 0.61 | 0.43, 0.35 | 28, 28 | 25, 25 |
| 500,000 | 7.8, 27.8 | 4.5, 4.6 | 5.7, 25.5 | 1.9, 2.1 | 19, 20 | 16, 16 |

Offered a million, it stored 475,000 to 490,000 a second before, and 671,000 to 682,000 after. **None of the three goals was reached.** On a busier host, `1a5d9f7` had a p99 of 12 to 19 ms at 500,000.
There, twice the scheduler threads gained nothing, and nor did naps that keep their scheduler slot. Frames of at most 48 calls took p99 at 250,000 from 2.4 to 1.6 ms in one run of two, and collapsed at 500,000.

What is left is flat. The next step would be a client whose caller, sender and readers share one core, so that a call never moves; that needs an interface by which the caller polls.
