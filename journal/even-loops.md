# The calm seconds: keeping the three loops from being busy together

**Problem.** Even with no slow spell of the disk, the peak's p99 was 1.7 to 2.0 ms, and the aim is 1.8 for a whole run.

**Result.** Three small changes take about 0.4 ms off the median second's p99, and 0.1 off the typical call. The largest is that replicas no longer apply their entries in bursts.

## How it was found

In [the first table's run](where-the-time-goes.md), seconds 85 to 180 had no steal. Frames were sorted by their time, and matched with the loops' turns of over 0.5 ms. A loop had about 23 of those a second.

| a frame's time, ms | share of the rows | met a long turn of one loop | of two |
| --- | --- | --- | --- |
| 0.8 to 1 | 32% | 3% | 0% |
| 1.2 to 1.4 | 6% | 15% | 1% |
| 1.4 to 1.6 | 2.4% | 27% | 6% |
| 1.6 to 2 | 1.9% | 31% | 20% |
| 2 to 3 | 1.0% | 13% | 28% |

Independent turns would hardly ever meet on two loops. In `perf`'s samples, applying entries was a fifth of the long turns and 1% of the others.
The samples' times showed why. A shard's log is synced every 100 ms, and its 35 new entries are then committed together. All three loops applied them in the same 12 ms.
Applying is only 4% of a loop's time, but a loop is two thirds busy without it. So for an eighth of the time every loop was full, and every round took twice as long.

The rest of a loop was 27% sends, 17% accepting frames, 10% starting the log's writes, 6% reads and 20% polling.

## The changes

1. **Spreading.** Entries that can wait are applied evenly over three quarters of the time to the next sync. An entry that can't wait ends the rests before it, and so does a backlog. A quiet shard never rests, since it takes 32 KiB to earn one.
2. **The loop's replies wait in a line,** as [a front thread's do](shared-writes.md). A worker that is polling then writes some of the five or so that one sync releases.
3. **Latecomers.** A caller cuts a batch and wakes a lane, which takes about 50 µs. The lane now adds the writes that came meanwhile. The number of frames is the same.

## What each gains

Four Go clients sent the peak to the `deep` state with 5 million cards, on a quiet machine. All processes changed variant with each second of the wall clock, so the variants met the same host.
Each cell is the median of a variant's eight seconds, in each of six runs, in ms. The first run of each table had 0.1 and 0.25 cores of steal, and the others under 0.05.

| variant | p50 | p99 |
| --- | --- | --- |
| as it was | 1.03, 1.03, 1.00, 1.03, 1.04, 1.01 | 2.00, 1.93, 1.71, 1.98, 2.06, 1.79 |
| **latecomers** | 1.01, 0.97, 0.93, 0.97, 0.97, 0.93 | 2.50, 2.14, 1.68, 1.94, 2.07, 1.74 |
| and a client's gap of 200 µs in place of 250 | 1.12, 1.02, 0.94, 1.00, 1.00, 0.91 | 2.63, 2.14, 2.08, 2.37, 2.14, 2.06 |
| or of 300 | 1.01, 0.99, 0.93, 0.97, 1.01, 0.94 | 1.82, 1.84, 1.57, 1.65, 2.04, 1.68 |

So latecomers take 0.06 off the p50, and nothing off the p99. That fewer frames helped the p99 was the hint that the loops were the cause. The next trial had latecomers in every variant.

| variant | p50 | p99 |
| --- | --- | --- |
| latecomers | 1.07, 1.01, 0.98, 0.97, 0.94, 0.97 | 3.04, 1.98, 1.98, 1.78, 1.70, 1.90 |
| **and spreading** | 1.06, 0.99, 0.95, 0.99, 0.92, 1.01 | 2.74, 1.78, 1.50, 1.59, 1.45, 1.64 |
| **and spreading and the line** | 1.03, 1.00, 0.94, 0.93, 0.88, 0.93 | 2.28, 1.65, 1.48, 1.50, 1.38, 1.50 |
| spreading and a gap of 300 µs | 1.06, 0.99, 0.95, 0.98, 0.94, 0.97 | 2.54, 1.67, 1.56, 1.58, 1.48, 1.58 |
| spreading, the line and a gap of 300 µs | 1.04, 0.97, 0.96, 0.99, 0.90, 0.99 | 1.92, 1.57, 1.68, 1.62, 1.44, 1.67 |

Spreading takes 0.26 off the p99, and the line a further 0.11, each in all six runs. With both, the longer gap lost in four runs of six, so it stays at 250 µs.
The trials are `b58f3365` and `fe694b33`.

**Cost.** The newest entry of a sync is applied up to 75 ms later, so its rows stay in memory that much longer. The oldest is applied as soon as before, and that is the one by which a shard judges that it is late.

## Not built

| idea | why not |
| --- | --- |
| Two writes of the log in flight | [It gained 0.09 ms](write-ahead-log.md#who-waits-for-the-disk) for twice the writes, and the shared disk is 93% busy |
| Lanes that poll | It would fill one of the application's cores |
| No second search of an entry's rows for erased identifiers, when they equal the held ones | It is 2% of the loop, and no longer comes in a burst |

**Wrong guess:** that the disk was all of the calm seconds' tail, since slow frames spent most of their time in the sync. A full loop sees the end of a write late, and starts the next one late, and the timeline charges both to the sync.
