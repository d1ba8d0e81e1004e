# What a returning node did to the other two

**Problem.** At the peak, [the worst second](faults-at-the-peak.md) had a p99 of 256 ms when a killed node came back, and 127 when a paused one resumed. Two healthy replicas were there throughout.

## The trace

`26fbf89a` ran with a timeline on a quiet machine: 165,000 events/s, young state, and nodes of six cores and 2 GiB on one disk. These are single runs.

| the leader is | p99 of the seconds from its return, ms | the slowest frames waited for |
| --- | --- | --- |
| back after 15 s | 120, 76, 3.2, 4.7, 4.6, 7.5, 9.5, 5.6, 1.5 | first both survivors' syncs, for 42 ms; a second later, counting |
| resumed after 7 s | 99, 6.2, 8.5, 4.5, 4.2, 4.4, 2.8 | counting, for 102 ms, with no long turn of any thread |
| restarted, as are the others in turn | 2 to 6 | syncs of 4 to 6 ms, mostly while a node read its write-ahead log |

**Wrong guess:** that the skim's writes made the large stall. They fit only the seconds of 3 to 9 ms.

## Old writes passed for new ones

A node that stops holds about 100 ms of writes whose entries it hasn't applied. Its peers log those, and forget their frames after 6 s.
When it came back, its first notice listed them, and both peers fetched them. A follower also pushed them to the leader.
At the peak that is some 15,000 rows. Their ids were found on disk and no answer was wrong, but requests waited behind those look-ups.

| option | outcome |
| --- | --- |
| Remember frames for longer | Not built. An absence can always be longer still |
| The returning node lists nothing while it lags | Not built. It learns of its lag from the same round trip that makes its peers ask |
| **Peers take no notices or pushes from a replica that has yet to apply an entry whose frames they have forgotten** | Chosen. It needs no constant and no new message |

Its notices are still taken if there is no majority without it. The stall then remains, as the price of answering at all.

With this and the changes below, a pause of 7 s at 80,000 events/s gave 16 and 17 ms in the two seconds around the resume, against 117 and 158 before. The host was busy, and other seconds had 10 to 28 and 12 to 72.
Four more such pauses, at 55,000/s with the files in RAM, left every answer `ok`, and no resume stood out from the host's 5 to 15 ms.
In the simulator the write was logged twice, by either way, and now is logged once.

## Large operations at the start

The [disk scheduler](disk-scheduler.md) keeps every operation small, but a start went around it in two places.

- **It removed the spare runs in one go.** On a disk that discards, that is about 6 ms for each 32 MiB. A clean stop removes them itself, which fits a rolling restart having had no such stall. Their names now go at once, and their blocks in steps.
- **It read both logs through the system's read-ahead,** which is 8 MiB here. It now reads 512 KiB at a time.

We found both by reading what a node does in that third of a second. Neither gain was timed: the quiet machine's host then withheld 7 to 14 cores, and the other disk was shared with builds.
Small reads have a cost. With 256 KiB, opening took up to 1.2 s on that busy disk, against 0.35 before, so the step was doubled.

**A bug on the way,** found by a reader: the strays were emptied before their removal was durable. A power cut could then have brought back an older manifest with empty runs.

## Pacing a catch-up, which lost

A node that declines writes takes its disk to be idle, and writes 1 MiB at a time from several jobs. So we had it keep to small steps, one at a time:
"Pace the disk work of a node that catches up", and then "Pace a catch-up only while writes come, and never a copy".

| four cores, 70,000/s, away for 7 s, on a busy disk | ready after its start |
| --- | --- |
| `26fbf89a` | 4.1 s |
| paced, and with reads of 256 KiB | not by the next fault, 5 s later, in two tries of two. Writes were then refused, once for five seconds |

The two builds differ in more than the pacing. But it could have gained only a few milliseconds, and only where nodes share a disk, so it was removed. The seconds of 3 to 9 ms during a catch-up probably remain.

## The final build

Nodes of three cores took 44,000 events/s for 97 s, on young state, a busy disk and 1.8 cores of steal. Every 12 s one was killed or paused for 7 s. Every answer was `ok`, and the audit passed.
Killed nodes were ready 2.7, 4.7, 5.3 and 6.7 s after their starts, against an aim of 3.75. The benchmark waits for that, so two faults came late, by 0.3 and 1.7 s.
Six seconds had a p99 of 37 to 61 ms, three of them while a node caught up. They weren't traced.

## Left

- **A second fault during a skim is an outage of seconds.** The skimming replica is needed at once, but must first fold the rows in its RAM, and is then cold.
  With three cores the loop itself waited 1.1 s, and writes were refused for most of the 7 s pause. It could store and list frames without counting them, since its peer's values need only that.
- **Being ready within a quarter of the absence and 2 s.** `26fbf89a` took 8.1 s after 15, in place of 5.75. A skim uses three of six cores, since [the leader's supply](staying-behind.md) limits it.
- **The worst second of a kill.** Under a hot key it was 4.9 ms, where the seconds before the kill had 2.5 to 4.1. Four of its six worst stalls met a slow sync on a survivor, three of them beside a collection of garbage.
