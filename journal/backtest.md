# Backtests

## The problem

A training set needs the reply that each past event would have had. The aim was 500,000 events/s in bounded memory, from rows in any order, with the output in theirs.

## The options

| design | |
| --- | --- |
| A replica's whole store, on a made-up clock | Not built. Its stream, recompute and eviction follow real time, and a command has one `as_of`, so each row would be a command |
| Sort by arrival, and keep every key in RAM | Not built. Memory grows with the keys and ids of the longest window |
| Sort by id, then by key, then by place | Chosen. A reply depends only on its own keys, so a worker needs one key at a time |

The counting is the request path's: `inline.Alone` is a worker without a replica, and `ids.Copies` is the judge's chains.

A replica mends an extreme that copies have displaced by reading its log. A backtest has none, so the judge marks each key on which that can happen, and only those keep a ledger of their values.
Without the ledger, the test of twenty displaced copies fails, and the random one, in the one run that was tried, doesn't.

## Measurements

The reference features, on eight cores of a busy machine. Each is one run of two million rows, unless it says otherwise.

| input | output | rows/s | peak memory |
| --- | --- | --- | --- |
| CSV, uneven keys over 60 days, three runs | Parquet | 491,000, 512,000, 462,000 | 620 MB |
| the same, six million rows | Parquet | 499,600 | 591 MB, and 440 bytes a row on disk |
| JSON Lines | JSON Lines | 342,000 | 556 MB |
| JSON Lines with `arrived` | Parquet | 343,000 | 564 MB |
| CSV, every row on the same keys | CSV | 369,000 | 746 MB |
| CSV, one device with a new card in each row, all in 100 s | CSV | 315,000 | 706 MB |
| CSV, every id twice | CSV | 373,000 | 847 MB |
| CSV, one id on a million rows | CSV | 229,000 | 861 MB |

Two cores did 133,000 to 177,000 rows/s of the first, in 190 MB. A thousand rows take 75 ms.

A row costs about 10 µs of CPU: a fifth each for reading, counting and sorting, an eighth for Parquet, and most of the rest for merging.
A JSON line with `arrived` costs 4 µs more, since it is parsed three times, as any line is that isn't a request's body.

## What failed

The first judge (bf1aa346) kept a map of all the keys of one id, on the guess that an id has few copies. Name the wrong column as `id`, and it has millions:
a million rows took 2,057 MB, at 75,000 rows/s. Sorting the later copies by id and key took the map away, and gave 991 MB and 223,000 rows/s, though on a less busy machine.
With every id twice, the extra sort cost about 6%.

One goroutine merged all the figures into rows, and that step took a third of the time. Now the workers pack rows first. The table above is from before that change.
Timed in turn on a busier machine, three runs went from 335,000, 284,000 and 298,000 rows/s to 312,000, 397,000 and 381,000, and the one device from 251,000 to 268,000.

## On a quiet machine

`BenchmarkInputs` has two million rows of each input. These are thousands of rows a second, in three runs of each commit in turn, on 16 cores.
The second has the [cheaper records](record-speed.md), and uses 16 workers in place of eight. Its inlets also keep each part's items together, so that a sort stays in the cache.

| input | before | after |
| --- | --- | --- |
| CSV to Parquet | 586, 558, 629 | 784, 853, 867 |
| JSON Lines | 520, 525, 632 | 795, 826, 821 |
| JSON Lines with `arrived` | 408, 437, 491 | 632, 648, 630 |
| every id twice | 476, 478, 511 | 617, 668, 674 |
| every row on the same keys | 414, 400, 439 | 503, 496, 524 |
| one device with a new card in each row | 357, 351, 397 | 459, 444, 466 |
| one id on every row | 253, 247, 283 | 391, 395, 372 |

A row's CPU time didn't fall: it was 11 to 12 µs on eight workers, and 13 to 14 on 16. So on ordinary inputs the gain is that of the cores.

The last three are bound by one worker: counting one key takes 1.1 to 1.3 µs a row, and splitting one id's copies 1.1. Since then the largest part starts first, and four goroutines write each run.
That was timed only on a busy machine, twice in turn: the one id went from 201 and 212 to 224 and 223, and the one device from 242 and 215 to 236 and 296.

## More for one worker's inputs

- A reader that has seen an id twice knows that a later copy isn't the first, and gives it a group of its own. So all workers split one id's copies. On busy cores that step fell from 4.4 s to 1.3, though not in turn.
- A part that is larger than a worker's share is merged on another goroutine.
- The busy device's worker spent a third of its time on cache misses in its table of members, and an eighth on sweeps that found nothing expired. It now fetches a batch's slots ahead, and sweeps only once some member can have expired.

These are single runs on 14 cores of a busy machine, at different times, so they show little. Thousands of rows a second:

| input | the first two changes | all three |
| --- | --- | --- |
| every row on the same keys | 252 | 378 |
| one device | 230 | 284 |
| one id | 282 | 310 |

The first input has no members, so its rise is the machine's. Counting one key is still half of the time. It can't be cut by time, since each piece would need a whole window before it.

With all three, one run on 16 quiet cores gave 525,000 rows a second on the same keys, 517,000 on one device, and 621,000 with one id. It wasn't in turn with the earlier code.
