# Importing a million events a second

**Partly superseded** by [runs](runs.md), through which imports are now counted. Their delivery stands, and the figures are the first engine's.

## The problem

An import ran at 105,000 events/s on mostly idle nodes. Each home shard read its new entries back, a megabyte at a time, made an offer to each of 19 others, and
began no other round until all had been saved by a majority, which only a beat reports. And with the waits gone, five keys an event at over 1 µs each would still miss the goal.

## Options

| option | outcome |
| --- | --- |
| Larger and overlapping rounds | not built: a chunk stays 400 offers, and every row is read back |
| Log history, and leave it to the recompute alone | not built: a live copy decided meanwhile wouldn't see its imported twin, and would count twice |
| Every shard at once, with no home first | not built: an interruption leaves events on some keys only |
| **The node that has the chunk delivers it, after the home shards; the courier is the fallback** | kept: 40 offers a chunk |
| **No row on a key whose windows the event has left** | kept: 1.3 keys an event for 30 days, by arithmetic. The recompute dropped those copies anyway |

Three nodes of six cores, one run each. *Waiting* is how long the machine's cores waited for their host during the run, of which the import is about half.

| commit | file | million events | acknowledged/s | recomputed too | CPU µs | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| `646344e` | JSON Lines | 20 | 1,279,000 | 784,000 | 14.5 | 1 s |
| | CSV | 25 | 1,533,000 | 851,000 | 10.5 | 11 s |
| | Parquet | 20 | 1,906,000 | 1,002,000 | 9.9 | 6 s |
| | CSV of one day | 10 | 423,000 | 297,000 | 32.9 | 2 s |
| `aa7a208`, recomputes start early | JSON Lines | 12 | 1,430,000 | 820,000 | 10.7 | 49 s |
| | CSV | 25 | 1,183,000 | 517,000 | 16.8 | 141 s |
| | CSV of one day | 6 | 596,000 | 259,000 | 33.8 | 10 s |

The acknowledged rate flatters: the nodes took 15 to 22 GB in all, and recomputed afterwards. In the slowest run, touching fresh memory for views and log pages was 37% of a node's CPU.
So an import now waits once a shard is 262,144 copies ahead of its recompute, and recomputes may take two more cores while no requests come.
That version (`faf242f`) was timed only on nodes of two shared cores, with 5 million events: 682,000/s acknowledged, 556,000 recomputed, 6.6 µs, and a clean audit.

**A day's events miss the goal.** They count on five keys each, and applying and recomputing alone take the 6 µs that a node has for an event.

## Beside live traffic

**Wrong guess:** that it would do to apply imported entries in steps that give way, with at most 512 KiB ahead of live rows.

| import | live/s | import/s | live p50 | live p99 | `ok` | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| at full speed (`646344e`) | 104,000 | 891,000 | 15 ms | 1,004 ms | 96.3% | 50 s |
| paced by load and wait (`aa7a208`) | 104,000 | 210,000 | 4.6 ms | 16 ms | all | 60 s |
| the same | 169,000 | 120,000 | timed out | timed out | 39% | 279 s |

In the second before the import, the second row's p99 was 4.4 ms. The third row was timing out before its import began, so it says nothing.
The pace is set at the node that takes the chunk. At the leaders, offers would time out in their queues and be sent again.
The wait that counts as usual was an average, which a cluster's slow first seconds can raise; it now follows the best recent value.

## The command

Dry runs on 10 shared cores, in million rows a second:

| | CSV | JSON Lines | Parquet |
| --- | --- | --- | --- |
| before | 1.15 | 2.4 | 1.6 |
| hardly any garbage collection | 1.5 | 2.7 | 1.6 |
| the reader splits unquoted lines itself | 1.3 | | |
| **the workers split them, and turn columns into rows** | 3.0 | 2.7 | 2.2 |

A line with a quote still goes through `encoding/csv`, so there is one quote parser.

## Other runs

Events of the last day count on five keys: `646344e` loaded 10 million at 300,000 a second with the recompute, for 33 µs each.

On a busy machine, nodes of two cores loaded 5 million events of 30 days at 680,000 a second, or 560,000 with the recompute, for 6.6 µs each.
With `--memory 512MiB` they loaded 410,000 events a second of 30 days, and 110,000 of the last day, and stayed under that bound.
CSV with quotes in every line was read at about 1.2 million rows a second.

## The first release

Three nodes of six cores on one 32-core machine and its disk, empty, with the default memory, and the command on 12 other cores
(`go run -C bench . import --import-events 20000000`). The events are Tallowmere's mix over 30 days, unsorted. Each cell has two runs of `139b5a8`. † marks a run on a noisy host.

| File | Million events/s, to the last acknowledgement | To the end of a recompute after it | CPU an event, all nodes, µs |
| --- | --- | --- | --- |
| JSON Lines | 0.78, 1.13 | 0.74, 1.08 | 11.8, 8.5 |
| CSV | 1.23†, 1.22 | 1.07, 1.07 | 9.0, 8.5 |
| Parquet | 1.37†, 1.34† | 1.27, 1.17 | 9.3, 9.0 |

Those runs had no [check of the amounts](../docs/import-export.md#amounts), as with `--scale amount=0` today.

Events of the last day count on five keys: `139b5a8` loaded 5 million at 447,000 a second with the recompute, for 25 µs each†.

Beside 104,000 requests a second, an import of 216,000 events a second left every answer `ok`, but raised the worst second's p99 from 4 ms to 17 (one run of `139b5a8`, on a noisy host).
