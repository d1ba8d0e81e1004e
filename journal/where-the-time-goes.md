# Where the time goes

These are the tables of the main job on one machine, before and after the work on speed for 0.7. [Another entry](time-at-full-size.md) has 300 million cards on separate machines.

## Method

Three nodes of six cores shared one virtual disk, on the `deep` state with 60 million cards. Four Go clients sent 169,000 events a second, attacks included.
A build with [the timeline](tail.md) followed frames through the second replica to answer. It starts at the client's `Submit`, so the generator's own figures are about 0.1 ms higher. Times are in ms.

**The limit.** On the idle disk, a synced write of 8 KiB took 0.21, and 0.46 at p99. A call meets a write in progress, so it needs one and a half of those, and two slow ones at p99. Two hops add 0.1.
That gives **0.42 for the typical call and 1.0 at p99.** The benchmark's floor, which does only that work, had a p99 of 1.1.

The idle disk also stalled for over 2 ms during 0.3 to 0.6% of the time, in three trials of 3 s. That is half of what a p99 allows, before Velocity writes a byte.

## Before

This is one run of `e1967397`. It was to last 345 s with a forced lap, and was stopped after 259 s because the host withheld too much CPU: 0.44 cores on average, and 3.7 in the first 20 s. Every answer was `ok` and right.
The generator's p50 was 1.11 and its p99 **8.77**. Its median second had 3.13, and the worst 80.

Each cell is a stage's mean, among the rows from p45 to p55, or those over p99.

| stage | typical | slowest 1% | slowest 1% of seconds 45 to 180, without steal | the limit: typical; p99 |
| --- | --- | --- | --- | --- |
| waiting in the client for its frame to leave | 0.22 | 1.36 | 0.35 | 0; 0 |
| sending, until the loop accepts it | 0.08 | 1.24 | 0.20 | 0.05; 0.05 |
| waiting for the log's previous write | 0.17 | 2.67 | 1.61 | 0.11; 0.46 |
| its own write, until the loop sees its end | 0.38 | 3.58 | 1.23 | 0.21; 0.46 |
| counting, beyond the sync | 0.00 | 4.69 | 0.12 | 0; 0 |
| waiting for cover, beyond the sync | 0.01 | 0.29 | 0.09 | 0; 0 |
| the reply, until the call ends | 0.12 | 2.13 | 0.50 | 0.05; 0.05 |
| **the percentile itself** | **0.98** | **7.90** | **2.47** | **0.42; 1.0** |

A typical call was 56% on disk, 22% waiting in the client, 20% being sent, and 1% anything else.

| a node's six cores | cores |
| --- | --- |
| the loop: accepting, sending, and calls to the disk | 0.68 |
| the workers and the judge, counting | 1.17 |
| jobs: the stream, the recompute, packing and merges | 1.00 |
| polling for frames and syncs, and all else | 1.53 |
| idle | 1.62 |

A write of the log was in flight for 99% of the time, and the disk was 93% busy.

**Why the last were last.** Where the host withheld CPU, they waited for counting. Elsewhere three quarters waited for a sync. The p99 was 2.47 while the three nodes wrote 250 to 420 MB/s, and 6.17 from second 190, when the large merge took that to 475.
The rest had met [a busy loop](even-loops.md).

| bytes that a node wrote for an event | |
| --- | --- |
| the write-ahead log, with padding | 172 |
| the shard's log | 97 |
| packing it | 61 |
| the stream's runs | 129 |
| merges of runs | 140 |
| id files, and their merges | 32 |
| **all, by the device's count** | **637** |

The run had no lap, and only one node had done its large merge. With both, arithmetic gives about 880.

## After

Since then: [the logs are written once](writing-once.md), [young runs stay in RAM](held-runs.md), [the loops are evened](even-loops.md), [collections take turns](collecting-in-turn.md), [links outlast a pause](dormant-links.md) and [a node returns sooner](ready-sooner.md).

This is one run of `f1074fb0` on the same machine, as `deep+burst+lap+260s@165000`. The lap began at second 130, and was still under way at the end. The host withheld 0.11 cores, so it was calmer than before. Every answer was `ok` and right.
The generator's p50 was 0.75 and its p99 **3.44**. Its median second had 1.66, and the worst 43.

This table is from `internal/testing/tail`, which times a frame from its oldest call. So its first row is about twice a mean call's, which the first table has.

| stage | typical | slowest 1% | the limit: typical; p99 |
| --- | --- | --- | --- |
| waiting in the client for its frame to leave | 0.29 | 0.55 | 0; 0 |
| sending, until the loop accepts it | 0.05 | 0.28 | 0.05; 0.05 |
| waiting for the log's previous write | 0.10 | 1.45 | 0.11; 0.46 |
| its own write, until the loop sees its end | 0.25 | 1.36 | 0.21; 0.46 |
| counting, beyond the sync | 0.00 | 1.84 | 0; 0 |
| waiting for cover, beyond the sync | 0.00 | 0.05 | 0; 0 |
| the reply, until the call ends | 0.08 | 0.69 | 0.05; 0.05 |
| **the percentile itself** | **0.78** | **2.71** | **0.42; 1.0** |

| a node's six cores | cores |
| --- | --- |
| the loop, at most | 0.66 |
| the workers and the judge, at most | 1.01 |
| jobs: the stream, the recompute, merges and the lap | 0.76 |
| polling, the log's appends, and all else | 1.63 |
| idle | 1.94 |

A node wrote **435 bytes** for an event, by the device's count. The disk was quicker, so each write-ahead log made 4,200 writes a second in place of 2,650, and padding took more of that.

**Why the last were last.** 2.6% of the rows took over 1.8 ms. Three fifths of those waited for a sync, and a sixth for counting.
The worst second was the lap's first, which all three replicas begin at one entry. One loop then lost its core for 36 ms. That wasn't traced further.

## The other cases

Unless a row says otherwise, these ran on other quiet machines of 32 cores, with release builds. The builds took turns, and each sent its own load. "Before" is `e1967397`. A star marks over a tenth of a core of steal. No checked answer was wrong in any run.

**The peak from four Go clients, for 260 s with a forced lap.** "After" is `652756e8`. Every answer was `ok`, and the sampled audits were clean.

| | before | after |
| --- | --- | --- |
| p99 | 12.5\*, 8.96, 10.9 | **1.57, 1.44,** 5.79\* |
| p50 | 1.41, 1.24, 1.09 | 0.92, 0.83, 1.00 |
| the median second's p99 | 4.3, 2.6, 1.9 | 1.5, 1.4, 3.2 |
| the worst second's | 104, 39, 159 | 6.1, 4.1, 21 |
| bytes for an event | 737, 813, 802 | 427, 432, 422 |
| a node's µs for an event | 18.8, 14.8, 14.3 | 17.0, 15.2, 16.6 |
| steal, cores | 0.62, 0.04, 0.01 | 0.02, 0.01, 0.84 |

The calm runs are at 1.5 times the limit. The new build has no large merge, and writes its lap more slowly, so **no run saw a lap to its end.** Half of each run had one under way.

**A minute at 500,000 a second, and then a minute at the peak.** "After" is `2826ac11`.

| | before | after |
| --- | --- | --- |
| `ok` in the burst, % | 99.3\*, 93.8\*, 98.5 | 97.9\*, 98.9, 90.4\* |
| its p50 | 2.5, 11.3, 1.8 | 13.6, 1.6, 15.2 |
| a node's µs for an event | 10.5, 9.9, 9.4 | 11.2, 10.0, 12.1 |
| bytes for an event | 310, 343, 358 | 262, 266, 290 |
| the next minute's p99 | 13.9, 21.3, 12.2 | 7.8, 8.3, 8.8 |
| its worst second | 93, 92, 60 | 34, 38, 37 |

So the minute after a burst is better, and **the burst itself may be worse:** an event took more CPU in all three pairs. Columns add about 0.5 µs to appending and 0.3 to the recompute, and the packing that they save was put off in a burst anyway.

These are single runs of `9ad05460`, which has the changes to the logs, the runs, the loops and the links, and only the first ones to collections and returns. Every answer was `ok`.

| case | p50 | p99 | worst second | besides |
| --- | --- | --- | --- | --- |
| 334,000 a second for five minutes | 1.19 | 9.66 | 68 | 350 bytes an event. The recompute's lag grew by the minute: 20, 29, 42, 102 and 162 s |
| 1,000 TLS callers for three minutes, with a node dead in the second | 1.10 | 9.60 | 33 before the kill, and 46 after | The node was ready 83 s after its start, and 23 s after the load had ended |
| the same callers, with a pause of 7 s | 1.44\* | 9.79 | 9.7 before it, 22 during it, and 58 after | |

**Wrong guess:** that those seconds of 5 to 30 ms before any fault were a regression, since release 0.6 had once kept 2.19. A trial, `03915882`, ran 1,000 TLS callers for 48 s on 15 million cards.

| build | p99 | steal, cores |
| --- | --- | --- |
| before | 6.88; 3.82 | 0.34; 0.09 |
| after | 6.14 | 0.37 |
| after, without held runs | 6.27 | 0.20 |
| after, with the timeline | 6.72 | 0.11 |

Switching off columns, the loop's line and spreading in turns of a second made no difference that showed. By the timeline, nearly every slow frame waited for a sync. All three logs stalled together for 3 to 13 ms, while the nodes wrote only 125 MB/s.

**A disk for each node wasn't measured.** The one run of `own-disks`, on the first machine, lost 0.89 cores to its host. It had a p50 of 0.84 and a p99 of 10.1.

## What stands in the way

- **The shared virtual disk stalls whatever we write.** It did so when idle, and at 125 MB/s. All three replicas wait at once, so no majority hides it. A whole run's p99 therefore follows the host, and a machine with three real drives is the next measurement.
- **A burst is bound by the CPU.** At 10 to 12 µs, 500,000 events take five or six of a node's six cores. The stream falls behind, memory for rows fills after 25 to 50 s, and writes are shed. At 334,000 the stream keeps up, but it always presses, and the recompute waits for it.
- **A return needs at least 19 s** [on these cores](ready-sooner.md#measuring).
- **With little memory, a survivor [still halts](collecting-in-turn.md#what-stands-in-the-way-with-little-memory) every 7 to 15 s.**
- **At the customer's size, merges and laps [still write about 470 bytes](held-runs.md#what-was-measured),** by the policy's model.

Not tried, in the order that we would: appending with S2 while a burst presses the stream; starting each replica's lap at another moment; renewing the release's profile, which is older than the columns; and storing what a caller's marks have in common once.
