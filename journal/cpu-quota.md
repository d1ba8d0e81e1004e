# Polling, and living within a CPU quota

**Problem.** With a quota of four cores, 1,000 HTTP callers at 165,000 events/s had a p99 of 34 ms. The kernel stopped each node in every period of 100 ms, though its work fits in four cores.
Polling spent the rest. And with no quota, a node at 8,000 events/s filled about two cores with polling. A thread polled whenever its last wait had been under 600 µs, and at that rate nearly all are.

## Decision

1. **No polling under a quota.** The node reads the least quota of its control group and those above it, in both versions. A quota of at least the cores that it may run on can't be used up, so that counts as none.
2. **Jobs rest near the quota.** At most once a millisecond, a job compares the process's CPU time with nine tenths of the quota. While the process is 3 ms ahead for each core, jobs sleep 2 ms after each step.
   They still get about a twentieth of a core each, and a stream that falls behind has writes refused as usual.
3. **Only a busy thread polls:** one that worked for a quarter of the last 100 ms. So polling costs at most three times a thread's work.
4. **Throttling and steal are shown,** in the metrics and in `velocity status`.

The length of a wait can't tell a light load from a heavy one. A light load has small frames, so the loop has about as many waits of about the same length.
A credit of polling time for each unit of work was rejected on paper: a light thread would always spend it, and still sleep before most requests.

## The prototype

These are p99s in ms of that HTTP case, in single runs on three nodes of six cores.

| | before | after |
| --- | --- | --- |
| a governor: threads stop polling at 4 ms ahead, and jobs rest at 12 | 34 | 7.9 |
| the governor and one notice for each sync, with a timer in place of the disk | 28 | 4.2, never throttled |
| no polling and that notice, likewise | 28 | 3.9 |

The governor's polling gained nothing over none at all, so only its rest for jobs was built.

**Steal.** With 35% of each core taken by another thread, nodes stored 139,000 events/s, and 29% of answers were late or missing.
The queue was in the caller: a thousand HTTP/1.1 connections can't carry the peak once an answer takes 6 ms. With 4,000 all were `ok`. Hence the manual's advice of a connection for every 40 requests a second.

## What each change gains

One node was sized for four cores, which it shared with the generator and other work. That machine shows CPU time and throttling, but not latency. The builds ran in turn.

| 40,000 events/s for 14 s, with a quota of 1.5 cores | cores used | periods throttled, of 140 |
| --- | --- | --- |
| before | 1.47; 1.41; 1.48 | 85; 64; 117 |
| no polling | 0.92; 0.93; 0.98 | 6; 9; 10 |
| and jobs that rest | 0.90; 0.89; 0.91 | 0; 0; 0 |

The first run of the last row was throttled 8 times just before it was measured, and had a stall of about a second in which calls timed out. Its cause wasn't found. The machine had steal then, and other work on the same disk.

| 8,000 events/s for 6 s, with no quota | cores used | of which polling | p50, ms |
| --- | --- | --- | --- |
| before | 2.77; 2.61 | 2.34; 2.19 | 0.48; 1.41 |
| only busy threads poll | 1.10; 1.42 | 0.24; 0.60 | 0.58; 1.74 |

So the work itself takes twice as long when it must wake threads, and the median is 0.1 to 0.3 ms later.

**At the peak, a quota of four cores is still used up.** On the quiet machine, 1,000 HTTP callers had a p99 of 6.85 ms, and the three nodes were throttled 210 times in 11 s. The target was 4 ms and never.
Release 0.5 had 819 ms and 316 times in 8 s, but on a host with half a core of steal. Each is one run, and other changes lie between them.
At about 25 µs for a request, the work alone is near four cores, so resting jobs probably can't make the room. That wasn't profiled.

## A front thread for every two cores

**Problem.** The benchmark binds each node to six cores, so under its quota a node still had two front threads. In a container with only a quota of four, Go counts four cores, which gave one.
And without polling, no other thread [writes its replies](shared-writes.md). A node with a quota now has one for every two cores of that.

A lone node with a quota of four was offered 55,000 HTTP calls a second, which is its part of the peak. The builds ran in turn, for 7 s each.

| front threads | thousands stored a second | p50, ms | cores used |
| --- | --- | --- | --- |
| one | 33; 47; 36 | about 1,000 | 1.6 |
| **two** | 55; 55; 55 | 0.70; 0.72; 0.76 | 2.8 to 2.9 |

More lost. In another set, two threads used 2.5 to 2.9 cores, four 2.8 to 3.0, and five 3.0 to 3.3, all with a p50 of about 0.6 ms. The node slept 29,000 times a second with two, and 50,000 times with five.

## Naps lost

A thread with nothing to do slept for a fixed time before it asked to be woken, so that work could gather. It is the commit "Try naps in place of wake-ups under a CPU quota".
Three nodes with quotas of four cores took 144,000 HTTP calls a second for 25 s, with 450 µs between flushes. [The variants took turns](the-way-in-at-its-floor.md#variants-that-take-turns).

| naps | a node's cores | p50, ms | p90 |
| --- | --- | --- | --- |
| none | 3.74 | 1.33 | 1.76 |
| 60 µs, only on front threads | 3.70 | 1.33 | 1.76 |
| 60 µs | 3.76 | 1.38 | 1.82 |
| 150 µs | 3.53 | 1.58 | 2.10 |

The guess was 0.3 cores for the short nap. Probably a timer costs about as much as a wake-up. The long one adds a quarter of a millisecond, and by these figures the peak would still need four cores.

## Left

Whether polling only from a quarter of the time costs the peak's p99 wasn't timed by itself.
The quota is read once, at the start. Other processes in the same group aren't counted against it. Version 2 of control groups was tested only with files, since the test machine has its CPU controller in version 1.
