# Imports and backfills at a million events a second

## The problem

Three nodes of six cores imported 253,000 events a second with the recompute, and backfilled 166,000. The aim is 1,000,000 for a shard, and a p99 of 2 ms for the peak beside a slower one.
At the peak, an import took the p99 to 4.5 ms.

The roofline is the nodes' CPU. An imported event costs a replica about 6 µs, for the log, the request path, the stream, the recompute, merges and packing. So six cores would just reach a million if nothing ever waited.

## What held it back

None of it was the counting. Each cause hid the next.

| cause | how we knew | change |
| --- | --- | --- |
| Each row was compared with its earlier copies, to report `outranked`, on two threads | 2 µs a row, and the top of the node's profile | The id filters are asked first. They clear nearly all rows |
| The survey of amounts read one file at a time, and searched every cell for an export's note | a fifth of the import's time | Files are surveyed side by side, and a table without a `hashed` column isn't searched |
| The recompute began after four steps of about 2 million rows, and then ran on one thread | 6 s after an import of 5 million | With no requests it begins at once, with helpers |
| Only 256 KiB could be on the way through the log | The leader's queue was always full, while a write took up to 13 ms | With no requests, a node has 4 MiB under way |
| Splitting chunks waited for a thread behind the stream's steps | That queue ran empty during each step | With no requests, it runs as Pressing |
| A backfill rested 20 ms for each 256 KiB | its steady 13 MB/s | It shares the imports' pace |

These are single runs of one node on a shared machine, in thousands of events a second with the recompute. They show only roughly what each step gained.

| build | cores | million events | import | backfill |
| --- | --- | --- | --- | --- |
| before | 6, shared | 5 | 218 | about 130 |
| the filters | 6, shared | 5 | 247 | |
| the survey, the recompute, 1 MiB under way, and no rest | 8 | 10 | 419 | 447 |
| 4 MiB, Pressing, and [a faster scan](segments.md#scanning-faster) | 9 | 10 | 549 | 719 |

On a quiet machine, with `bench import`, one run each. The build before had 4 million events, and the one after 20 million.

| | import before | after | backfill before | after |
| --- | --- | --- | --- | --- |
| three nodes of six cores, with one disk | 253 | 708 | 166 | 821 |
| one node of 18 cores | | 1,115 | | 735 |

That last backfill was acknowledged at 1,129,000 a second, and its recompute then took 9.5 s. **Wrong guess:** that its helpers queued behind merges and packing.
With the stream's threads as helpers, and a round of other work on the counters, that node imported 1,205,000 and backfilled 813,000, and the recompute still took 8.7 s. The cause isn't known.

**Not built: skimming.** Feeding only the stream would save about 1.5 µs of the 6. But the first request afterwards waits for a fold of up to 64 MB, which is half a second, and could time out.
Putting off the packing would gain 1.4 µs in a benchmark, and nothing in an import that lasts a day.

## Beside requests

Offers shrink to one entry of 32 KiB, and leave evenly. The rate used to rise by a quarter every half second, until the mean wait had doubled. By then the p99 is several times its usual value.

| rule, at 169,000 requests a second | p99 beside an import | worst second | beside a backfill | worst second |
| --- | --- | --- | --- | --- |
| the mean, and a backfill's fixed rest | 4.45 | 7.58 | 2.50 | 3.68 |
| rise by a quarter until the p99 is 1.2 times the usual | 2.53 | 5.95 | 3.25 | 7.26 |

**Wrong guess:** that watching the p99 would be enough. Most of a row's work comes seconds later, in the stream and the recompute, so the rate had overshot before the tail moved.
Rising slowly always would leave a lightly loaded cluster at the first rate, since the p99 of a few calls is noise. So the rule counts late calls.
The rate rises by a quarter while they are under 100 in a review, by 2% while they are under one in a hundred, and otherwise falls. The mean is no longer looked at.

With that rule, a run of 16 s had a p99 of 1.83 ms with a backfill from its fifth second on, and a worst second of 2.35. The import's run had 7.97, on a starved host whose worst second was 11.2 before the import began.
Every answer was `ok`. Those runs are too short to show where the rate settles.

With 20 shards, each leader had a window of its own, so over 100 MB could be queued. When requests paused for two seconds, all of that left at once, and a tenth of the next writes were refused.
The seats of a node now share one window, which is shorter beside requests. Two more such runs refused nothing.

**Another wrong guess** cost two runs: a generator that started during a backfill showed every answer as flagged and a second late. It had learned of the new feature, which is `unavailable` until the backfill ends.

## Left

A retiring shard's rows are old copies, at about 40 µs each, and nothing here helps those. A log of one shard is read for a backfill by one job at a time.

Three nodes of one core with 20 shards failed no call at 1,500 requests a second, beside an import and a backfill, nor did nodes of three cores at 10,000. Cores that are full already, and faults, weren't tried again.

## The recompute after a backfill

Those 8.7 s were the size of a step. Steps go by bytes or by age, and a backfill's rows have a third of the usual size, so one had 7 to 10 s of rows.
At the end, up to two of them had yet to be sorted twice. With no requests, a million rows now make a step.

Reading was wasteful too. A pass ended after 256 KiB of rows, just when its scan had unpacked another 1 MiB. An idle node's pass is now a quarter of its window.

One node and 8 million events, one run each, in seconds. Both machines' disks were busy, so only the differences count.

| | backfill | its recompute | CPU time until idle |
| --- | --- | --- | --- |
| 14 cores, before | 12.7 | 1.5 | 45 |
| with both changes | 13.0 | 0.3 | 46 |
| 17 busy cores, before | 16.9 | 2.5 | 41 |
| with both changes | 13.4 | 1.0 | 39 |

The steps can change only the second column, and the passes only the first. That wait doesn't grow with the log, so it never mattered at full size. Nor do the two seconds in which a rollout's maps spread.

## Beginning slowly

Every node began at 2 MiB/s, whatever its size. With three nodes, that is 120,000 of a backfill's rows a second on each replica, before any review. It is the likely cause of [the first seconds' failures](bugs/s3-load-2-backfill-with-many-shards.md#what-is-left).
The rate now begins at an eighth of that, and takes five seconds to get there. That makes a short backfill about three seconds longer.

The scene of that bug failed no request in four runs with the change. **But nor did it in three runs without**, on cores of its own or busy ones. So the node's one window had probably ended it already.

An import also couldn't slow down with many shards, since its chunks would have timed out after two minutes. A floor on the rate prevented that, by counting the queue and the offers that would jump it.
All of that is deleted. An offer already gives up once its shard has taken nothing for a minute, so a chunk may wait far longer, and a sender outwaits a node that is busy with other chunks.

Three nodes with 20 shards then shared two busy cores, with an import for 40 s:

| requests a second | before | after |
| --- | --- | --- |
| 1,500 | all `ok`; the worst second's p99 was 475 ms; 13,900 rows/s | all `ok`; 226 ms; 7,100 rows/s |
| 5,000, which those cores could barely serve alone | 51% not stored | 54% not stored |

So it doesn't help cores that are full already, and that stays a known issue.
