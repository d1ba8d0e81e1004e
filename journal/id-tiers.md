# Tiers of ids

**Problem.** Ids lay in the runs, behind Bloom filters of 27 bits an id, for as long as the log is kept. At 55,000 events/s that is 1,000 GB of filters after 62 days.
Those without room were mapped, so a page fault could stop the loop. Every event asked 19 to 35 of them, on each of three paths.

## Where young ids live

| option | outcome |
| --- | --- |
| Runs keep their table of ids, and exact runs are drained into tiers | Not built. Every merge and lap of runs would wait for the drain, and there would be two formats and two kinds of filter |
| **Every fold writes a run and a tier, under one manifest** | Chosen. It costs a file and a sync more for each step. Runs owe ids nothing, and an erasure replaces both in one step |

The recompute confirms a provisional tier by a sum of hashes of its entries, as it does a run.

## The filter

These were measured beforehand, on a billion ids in eight tiers.

| filter | bits an id | new ids that read | build, ns an id |
| --- | --- | --- | --- |
| blocked Bloom | 9.0 | 11.3% | 8 |
| binary fuse, from a library | 9.0 | 3.1% | 86 |
| **homogeneous ribbon** | 8.75 | 3.3% | 34 |

The ribbon can't fail to build, takes its keys in the order that a merge gives them, and gives up planes without them. We know of no kept Go library for it.
It is solved in pieces of 16,000 keys, so building needs 150 KB besides the filter. Its planes lie in bands of four, so 15 probes in 16 end after 64 bytes, however many planes there are.

## The file

A block index would take 0.05 bytes of RAM for each id of 62 days, and a restart would have to read it. So a key's page follows from its hash, pages are 92% full, and the few entries that don't fit spill forward.
Fewer than one look-up in 200 reads a second page. An id is listed by 64 of its 96 bits, since the log's row confirms it anyway. Names keep 95, because their lists replace each other.

## At full size

A step of 30 s has 1.65 million ids, and a period of 4.4 days 21 billion. `TestAHundredDaysAtFullSizeWithADailyBurst` runs the real policy on sizes alone,
at 55,000 events/s with half an hour a day at 500,000, and with merges that write three million ids a second. The share that reads is worked out from the planes.

| merge when there are | and the first is at most | filters asked: mean, most | new ids that read | times an id is written |
| --- | --- | --- | --- | --- |
| 2 | the rest together | 14.3, 25 | 3.31%, 3.95% | 8.8 |
| **4** | **the rest together** | 14.9, 26 | 3.33%, 3.96% | 8.3 |
| 6 | the rest together | 15.6, 30 | 3.32%, 4.06% | 8.6 |
| 4 | twice that | 13.1, 22 | 3.24%, 3.72% | 11.9 |
| 3 | four times that | 12.1, 19 | 3.20%, 3.68% | 15.6 |

Writing an id once costs about what asking one filter does on two paths, so the sum of the first and last figures is the cost.
With the chosen rule, filters take 1.20 bytes for each id of 31 days, and at most 1.29. There are up to 5,500 files, of 11.7 bytes an id.

- **Seven periods, not eight.** The open period is asked too, so eight would read for over 4%. Six would keep over 1.3 bytes.
- **Small tiers get more planes,** up to 12: one for each halving of their time. With eight for all, the young ones would double the reads.
- **A merge publishes each file.** Otherwise two copies of a period's filter, 23 GB each, would be in RAM, and small merges would wait for hours. Now the extra is one file's, about 75 MB.
- **Periods go by the greatest event time so far,** and not the log's. So an import in the order of time leaves tiers like live ones.
- **Tiers are merged by size and not in levels of six,** like the runs. That would have left 15 young filters, and gained nothing in probes.

## On aged nodes

Three nodes of 2 GiB on one disk had 70 days of history, with 10 million events in the window. They took 169,000 events/s for 18 s, and the id files were dropped from the page cache every 2 s.
The two cases took turns on one folder. All runs but one were on a starved host, and from the second on a quarter of the events loaded a key, so the latencies say little.

| room for filters | events that sought their id on disk | `ok` | p99 in ms |
| --- | --- | --- | --- |
| all that they want | 3.1% in each | all | 8.8, 17, 19 |
| three quarters | 16% to 20% | 91%, 86%, 90% | |

No answer was wrong. With three quarters, the judge and the recompute of each node read about 45,000 pages a second. Three nodes' worth is about all that this disk gives, so that is the likely limit.
The share is over the 12% of the arithmetic because this load's young tiers are as large as the old ones, and want more planes.

The recompute read 16 pages side by side in those runs. It now reads four, going by an earlier measurement in which 60,000 reads a second doubled a sync's p99. That change wasn't measured by itself.

One node alone was then given 165,000 events/s for 20 s from empty, with 45% of the room that its young filters wanted, and its id files dropped from the cache three times a second.
In three quiet runs every answer was `ok`, with a p99 of 5.3, 4.6 and 5.0 ms. Only 5% of the events read, so that is milder than an aged node with three quarters.

`BenchmarkAgedTiers` writes 10 million ids over 35 days, and probes the 11 filters that a new id then asks. In one quiet run:

| room | RAM for an id of 31 days, bytes | new ids that read | ns for all probes |
| --- | --- | --- | --- |
| all | 1.11 | 3.0% | 381 |
| three quarters | 0.81 | 12.1% | 402 |
| half | 0.54 | 40.7% | 339 |

Those filters fit in the CPU's cache. The earlier measurement of eight filters found 257 to 473 ns for a billion ids, and 722 for 8.6 billion.

## What a row needs

A row asks only the tiers within its own families' id memory. But an event is a chain of copies, which can reach further. The earlier code asked all runs about any repeated id,
which would now read seven tiers that have no filter in RAM. So a history widens its search only as far as the chains that it finds.

A tier also knows the greatest version of the definitions in it. A family counts no row from before it was made, so a backfilled row asks none of the old tiers, as long as those aren't merged with new ones during the backfill.

| one node backfills a count by device, on a busy machine | rows | CPU a row | took |
| --- | --- | --- | --- |
| release 0.3 | 1.97 million | 56 µs | 69 s |
| with tiers | 1.78 million | 4.5 µs | 14 s, which is the backfill's own pace |

The last step before a change used to share its tier with the first rows after it, so all of its rows were looked up: 500 of 500 in a test. A step now ends where the definitions change.

Those are single runs. Rows that a shrinking cluster moves to a shard which has their events already are true older copies, and still read the log. A byte of families in each entry would spare some of that.
Keys that move back meet copies in their own families, and past four of those an id is listed by name: 40,000 events took 145,000 reads of pages from three shards to two, and 320,000 from two to one. That is open.

## An id that is used over and over

Its copies were listed by key, and a look-up read one for each event that had ever used the id there. Names now include a stretch of time as long as the id memory, so a look-up reads three short lists.
A fold looks back at least a period, or with a short id memory each copy would seem new, and the list under the id itself would grow.

One event that lasts for many id memories is still read whole, in a few rounds, since its first copy and its callers decide the answer. `counters.KnownBugALookUpGrowsWithTheLengthOfOneEvent` shows that.

## Wrong guesses

- **That a look-up for each new key of a much-used id would be cheap enough,** so that no filter need be asked for names. A copy then allocated 14 KB in place of 10, and the old test of that cost failed.
  Putting the question back then broke the folds, whose stand-in for the filters knew no names. The naive recount found that within a hundred seeds.
- **That only the row with the look-up is harmed if the log expires meanwhile.** One seed in 1,500 answered a read 63 days late, and wrongly. Marking its verdict (950b243) wasn't enough, as rows wait behind each other. The workers now learn of each new horizon at once.
- **That a snapshot is released once.** An export released its runs early and set them to nil, which left the tiers to be released twice. Exports closed the files of a running store, and no test of the counters saw it. Searches now check the counts of references.
