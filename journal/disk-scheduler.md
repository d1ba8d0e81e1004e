# Scheduling background disk work

Every write waits for the write-ahead log's sync. At 165,000 events/s a node also writes about 70 MB/s of shard log and runs, reads
40 and frees as much as it writes. Three nodes here share one virtual disk (ext4 with no journal, mounted with `discard`).

All figures are from 2027-01-06, on 32 vCPUs with a load average of 18 to 50 from builds and tests that used the same disk. With no background
work, the p99 of a small synced write moved between 0.6 and 9 ms. So trust large differences and best cases. Nothing here was measured on a quiet machine.

## What disturbs a small synced write

Three threads each wrote 8 KiB about 3,000 times a second with `O_DIRECT|O_DSYNC`. A write that was held up also counts for those that fell due meanwhile.
Beside them, three threads did one kind of work, evenly spread. The kinds took turns for 0.4 s, seven times over. Times are in ms.

| each node's other work | p50 | p99: best, lower quartile, median | one operation |
| --- | --- | --- | --- |
| none | 0.28 | 0.48, 0.78, 1.05 | |
| 70 MB/s direct, extending, by 64 KiB | 0.36 | 0.60, 0.67, 2.46 | 0.22 |
| by 128 KiB | 0.35 | 0.69, 0.83, 1.84 | 0.28 |
| by 256 KiB | 0.33 | 0.70, 1.06, 2.28 | 0.40 |
| by 4 MiB | 0.33 | **2.56, 2.61, 3.38** | 4.0 |
| by 64 KiB, after `fallocate` | 0.36 | 0.77, 1.00, 1.29 | 0.20 |
| by 64 KiB, over a recycled file | 0.34 | 0.69, 0.87, 1.77 | 0.17 |
| by 64 KiB, with `fdatasync` every 256 KiB | 0.38 | 0.81, 0.91, 1.48 | 0.25 |
| 70 MB/s buffered, with `fdatasync` every 4 MiB | 0.31 | **2.98, 4.23, 5.00** | |
| buffered, each 64 KiB sent with `sync_file_range` | 0.35 | 0.61, 0.70, 1.13 | 0.30 |
| reading 40 MB/s direct, by 64 KiB | 0.35 | 0.63, 0.73, 1.38 | 0.19 |
| by 1 MiB | 0.37 | 1.13, 1.22, 2.45 | 1.0 |
| by 64 KiB, buffered, so with read-ahead | 0.37 | **4.02, 5.83, 6.86** | |
| freeing 70 MB/s, by 64 KiB | 0.46 | 1.05, 1.56, 2.81 | 0.28 |
| by 512 KiB | 0.36 | 0.72, 1.20, 1.89 | 0.56 |
| by 4 MiB | 0.32 | 1.21, 1.56, 2.29 | 1.5 |
| 32 MiB at once | 0.29 | **3.83, 4.32, 5.04** | 6.3 |
| 20 times a second: create, sync, rename, sync the folder | 0.28 | 0.53, 0.58, 0.86 | 2.1 |

What hurts is one large operation, whoever makes it: the program, the kernel's write-back, its read-ahead, or a discard. Syncs and renames
were expected to hurt, and don't. Preallocating and recycling gain nothing that shows, so files simply grow. Buffered writes that are sent at once do as well as
direct ones, but take fresh page cache.

Five more rounds, at three times the rate and flat out, in a noisier minute. With no other work, the best and median p99 were 0.67 and 0.73.

| size of an operation | 210 MB/s of writes: best and median p99 | flat out, MB/s a node: writing, reading | p99 beside that writing |
| --- | --- | --- | --- |
| 64 KiB | 1.28, 3.07, and it reached only 155 MB/s | 161, 190 | 1.39, 3.69 |
| 128 KiB | 1.47, 3.91, and only 187 | | |
| 256 KiB | 1.07, 4.15 | 377, 443 | 2.98, 3.82 |
| 1 MiB | 2.58, 3.81 | 445, 449 | 6.27, 10.59 |

Freeing 210 MB/s gave medians of 4.7 to 7.2 with every size from 256 KiB to 8 MiB.
The disk moves about 1.3 GB/s in all. Three nodes at 500,000 events/s would need 1 GB/s, and steps of 64 KiB, one at a time, can't carry that.

## The design

A step reads or writes 64 KiB with direct I/O, frees 512 KiB, syncs or renames. One goroutine of ordinary priority takes all of a node's steps.
If jobs took their own under a lock, one at nice 19 could lose its core while it had the turn.

Callers block, so the scheduler sees only the calls in progress, and never the whole debt. It goes by history instead. Each priority averages how many steps were
asked for, and the share of the time for which it had work, `busy`. Its pace is `demand × (1 + busy³)`, on top of 500 steps a second for the node. A steady flow
settles where it has work for most of the time. A backlog goes at twice its own average, and so grows exponentially. When steps fall due faster than
the disk takes them, up to four go as one.

Only time tells a burst that can wait from a debt. So the averages span 0.4 s for the shard log, 2 s for the stream and 10 s for batch work, and competing priorities get turns in the inverse ratio.
An urgent call of one step waits for no gap. With no request's write in 100 ms, callers go straight to the disk, 1 MiB at a time.

## Getting the rule right

The load was three such nodes in one process: real shard logs that appended four times a second, and two jobs that each wrote a run a second, read, and removed the last run.

| rule | result |
| --- | --- |
| Twice the demand of the priorities that have work, as a gap after each step | 15 of 50 MB/s of runs after 8 s. While the stream was between two calls, the scheduler slept for a batch job's gap |
| Sleeping no longer than the gap of all priorities together | 47 of 50 after 20 s, but 64 of 150 at three times the load, asleep a quarter of the time. A late step's time was lost, so twice the demand was never reached |
| Counting the steps that are owed | The disk was in use 98% of the time under debt. But a steady flow ran in bursts, which met the other nodes' |
| 1.25 times the demand | A better tail, below, but 28 of 150 MB/s: the feedback was too weak for a noisy disk |
| `1 + busy³`, with a job's time between calls counted as its wait | Kept. Under debt it fills the disk's time within 12 s, and it keeps up with the steady flow |

The write-ahead log's p99 for each second, with the settings changed at random every second for 84 s. A slower setting leaves some work to the next second, which flatters it.

| pace, and most steps as one | best, lower quartile, median |
| --- | --- |
| direct, 1 MiB at most, unpaced | 5.32, 6.01, 6.33 |
| 2 × demand, 4 | 2.29, 2.52, 3.58 |
| the same, freeing nothing | 1.19, 1.66, 2.54 |
| 2 × demand, 1 | 1.54, 1.82, 3.46 |
| 1.5 × demand, 2 | 1.68, 2.04, 3.53 |
| 1.25 × demand, 4 | 1.17, 1.40, 2.14 |
| 1.25 × demand, 1 | 0.65, 1.93, 3.25 |

## What it gives

| at the load of 165,000 events/s | the median second's p99, ms |
| --- | --- |
| no background work, just before and after the last two rows | 0.62, 1.99 |
| the plain file system, in five other runs | 19 to 26 |
| direct and unpaced, in turn with the next row | 8.5 |
| the scheduler | 2.5, 3.0; freeing nothing, 3.3 |

So it doesn't show a p99 under 2 ms on this machine as it was. Most of the gain is from direct I/O. In whole runs one after the other, noise often hid the rest.
An append of 5 MB took 50 ms, and one with no entries 1.7 to 3.4 ms at the median. Pacing costs 8 to 20% of a core, in wake-ups and smaller operations.

At three times the load, the shard log kept its 60 MB/s, and runs got 102 of 150 with the disk in use 98% of the time. Unpaced, they got 139 to 151.

## The shard log's pieces

An append of several MB was one frame, so reading one entry read and checked all of it. A frame for each piece would have needed new rules to
keep an append atomic, and to tell a torn one from damage. So the frame stays as it was, and the index gives each piece of 64 KiB its place and a checksum.
Start-up is unchanged, and old active files get pieces too. An append sums its entries twice, and copies them once, through a pooled MiB.

With entries of 64,000 bytes, and synthetic events of 120 that are two thirds random:

| | speed | CPU for an event |
| --- | --- | --- |
| appending, with no requests | 570 to 870 MB/s | 55 to 75 ns |
| reading one entry, full or sealed | 0.11 to 0.28 ms at the median | |
| sealing to 72%, with no requests | 150 to 240 MB/s | 280 to 360 ns, of which S2 takes half |
| sealing beside requests, as a batch job | 19 MB/s at first, and 62 after 20 s, still rising | 910 ns over those 20 s |

## Through the page cache after all

This supersedes direct I/O above. With every job running at the peak, only 8% of the write-ahead log's writes met no background operation. Those took over 0.9 ms 1% of the time, against 8% beside a write
of 64 KiB and 28% beside a free. A node made about 990 writes, 670 reads, 550 look-ups and 50 frees a second. Capping the stride at one or two steps changed nothing: the disk was full. So operations were removed.

| change | removes |
| --- | --- |
| The shard log is [compressed as it is appended](shard-log.md) | its second writing, a reading and a freeing |
| Writes go to the page cache, and `sync_file_range` sends them in turns while the job computes | the reads of the recompute and of most merges |
| New runs overwrite retired ones | frees: 4 a second for three nodes, from 150 |

They were timed only together. Afterwards a quarter of the log's writes met no other operation, on another host.

Three wrong guesses:

- **That everything could stay cached.** After 4.5 minutes three nodes had probably filled the machine's memory, and some answers were refused. A batch job's writes are now dropped from the cache, and it didn't recur in three runs.
- **That a range of 64 KiB goes out as 64 KiB.** Steps had become too quick to be real, probably because the kernel keeps a large write in one folio and writes that whole. The cache now gets a step at a time.
- **That writing ahead would show the scheduler a stream's debt.** A fold sorts for half its time, which looks like running out of work. At 500,000 events/s it got 30 MB/s of the 75 that it needed. So a stream with another whole step waiting still takes the quickest lane.

The averages now span 4 s for the stream and 16 for batch work, to flatten a fold's burst. That wasn't timed by itself.
