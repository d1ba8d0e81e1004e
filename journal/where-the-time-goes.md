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
