# The first engine: sizing

**Superseded.** This was the manual's page for `b4ade62`. [Performance](../docs/performance.md) has the second engine's figures.

What a key and an event cost, and how to turn that into memory and disk. [Performance](first-engine-performance.md) has latency and throughput.

Every figure is for one node of three, each holding every shard, with the reference features, from a single run. Unless it says otherwise, it dates from `4d1645f`, and ran with
two cores a node on a 32-core virtual machine that other programs kept busy. That slows the times, but changes bytes little.

## What a key and an event cost

An event of the [everyday mix](../docs/load.md) leaves a *copy* on each of five keys. A key with up to 24 copies is one entry of the
[batch view](view-storage.md). A larger one also has an entry for each page of its ids, and for each `distinct` member.
A copy stays for its key's longest window plus the id memory.

| | bytes | method |
| --- | --- | --- |
| RAM, a key | 3.6 | the counters' memory in `velocity status` after a restart, with 3 million cards and 600,000 devices |
| RAM, a copy on a large key | 0.36 | the same, with 7,300 cards and as many devices, of 137 events each |
| view on disk, a copy on a large key | 49 | that run |
| view on disk, an event | 300 | the [flood](#attacks): 3 million events |
| log, an event | 370 | the flood. Five minutes after a file fills it is compressed, to about 68% |
| written to disk, an event | 1,280 | the flood's `/proc/PID/io`: both logs, recomputes and compaction, but no compressing |

A key's RAM includes its share of the index of blocks, so it passes 4 bytes where records average over 200 bytes: 4.3 at 300, and 5.6 at 600.
A recompute rewrites a large key's record whole. Where each event is on another card of 137 events, the view alone writes 2,200 bytes an event.
The write-ahead log adds up to 225 MiB to a busy node. To size a cluster:

- **Disk**: the log for the longest window plus the id memory, and the views, times the seats. Add a fifth as free space.
- **`--memory`**: four times the RAM in the table, and at least 512 MiB. That RAM can't be evicted, so past about a third it pushes the node over its bound.
- **Page cache**: enough for the views' keys that are in use. Without it, [the disk's random reads](#the-page-cache) set the rate.

## Tallowmere

This is arithmetic from the table above, not a measurement. It assumes an average of 55,000 events/s, a third of the peak of 165,000,
which is 4.75 billion a day. Everything but the first row is proportional to that rate.

| | working | one seat | three seats |
| --- | --- | --- | --- |
| RAM for 300 million cards and 60 million devices | 360 million keys | 1.3 GB | 3.9 GB |
| log | 31 days, compressed | 37 TB | 111 TB |
| copies | an event stays 32 days on its card or account, and 8 more on its other keys together | 190 billion | |
| views on disk | 49 to 60 bytes a copy | 9 to 11 TB | 28 to 34 TB |
| RAM for those copies | | 68 GB | 205 GB |

**The disk sets the size.** That calls for about 30 nodes, each with `--memory 32GiB` and 6 TB of disk. Other keys and the members of `distinct` features come on top,
at 3.6 GB a seat for each billion. With 7-day windows in place of the 30-day ones, the copies come to about 40% and the log to a quarter.

## Ten times the data

`go run -C bench . state --server-cores 18 --duration 20s`, a [piece of the benchmark](../bench/README.md#pieces), at `2225ca8`: nodes of six cores and `--memory 1GiB`, on a quiet machine.

| | 3 million cards, 600,000 devices | 30 million cards, 6 million devices |
| --- | --- | --- |
| log and views | 0.88 GB | 8.7 GB, eight times the bound |
| peak resident memory, of any node | 825 MiB | 932 MiB |
| time to load and recompute | 7.8 s | 94 s |
| CPU time | 27 s | 362 s |
| written to disk | 1.9 GB | 19 GB |
| restart to `/readyz`, after SIGKILL and with its files evicted | 0.5 s | 0.4 s |

A restart reads the write-ahead log, at most 32 MiB of each shard's log, and what came since the last recompute.
It also reads the [runs'](../docs/formats/runs.md) filters.

An emptied node replays the whole log, so its rebuild takes as long as the log is large. [Faults](../docs/faults.md) describes it.

### The page cache

The same run went on for 20 s at each load, while the state grew to 11 times the bound. Memory peaked at 938 MiB. To limit the page cache, four fifths of each view file were dropped from it twice a second.

| views in the page cache | offered, events/s | answers `ok` | p50 and p99, ms | wrong |
| --- | --- | --- | --- | --- |
| 100% | 168,811 | 83% | 12, and refused or late | none |
| 20% | 14,123 | all | 1.7 and 5.6 | none |
| 21% | 168,811 | 10% | most are refused or late | none |

A look-up that misses both caches is one random read on each replica, and often another in the recompute. This disk gives about 50,000 a second to the three nodes together.

## Attacks

**A flood of fresh devices.** `--rate 1000 --scenario fresh-devices=27778`, ten times 10 million an hour, three times for 33 s, with `--memory 512MiB`.

- Resident memory peaked at 427 MiB while the data grew to 2 GB. An audit afterwards didn't raise that.
- Every answer was `ok` and none was wrong. The audit found no difference in 19 million buckets.
- 50,000 regular cards and their 50,000 devices had three events before the flood, and one after each part. Of those look-ups, 99%, 99% and 94% needed no file.
  The flood's cards, accounts and IPs are everyday ones, and compete for the same 80 MB of cache.

**One IP with a million accounts.** `--rate 50000 --scenario wide-ip=60000` for 18 s, on six cores a node, reached a million with no wrong answer. The cluster refused 2 to 9% of that IP's events.
Other keys' median rose from 1.2–1.5 ms to 2–8, and their p99 from 2–4 ms to 10–20, on a noisy host and with no control at the same total rate.
With a million accounts stored, a recompute of 1,000 more takes 8 ms and writes 360 KB.

## Recompute and import

CPU time for a row of the log, with reading the old records and writing the new. The figures are the range of three runs of `go test ./internal/counts/batch -bench Recompute`
on a quiet machine: one shard, its log in RAM, and 500,000 rows a recompute.

| | µs a row |
| --- | --- |
| into an empty view | 0.35 to 0.46 |
| the mean of ten recomputes | 0.67 to 0.70 |
| one IP with a million accounts | 0.93 to 1.12 |

A row costs more as keys' records fill up. On the busy machine, the mean of 4 recomputes was 0.78 µs, and that of 40 was 1.36.
[Import and export](../docs/import-export.md) has the rate of imports.

## A full disk

Under 256 MiB free, a node refuses writes and imports. It says so in its log, in `velocity status` and with `velocity_wal_failed`, and still answers reads.
If something else then fills the disk, replicas that need to write go out of service. No restart is needed once there is room.

At `e6338ed`, with three nodes on a 1,400 MiB tmpfs that was filled to the last byte under load, and one of them restarted meanwhile, writes were stored again
2 s after space returned. No acknowledged event was lost.

## Targets that were missed

| target | figure |
| --- | --- |
| recompute at 2 million rows a second a core | met only into an empty view; 1.4 to 1.5 million over ten recomputes |
| time grows no faster than the data | ten times the data took 12 times the time and 14 times the CPU, and wrote 10 times the bytes |
| a wide IP doesn't slow other keys | at 60,000 new accounts a second, their p99 rose about fivefold. [Performance](first-engine-performance.md#other-kinds-of-request) has 17,000 a second |
| `--memory` bounds a node | held at 512 MiB; a saturating load passed 256 MiB by 1% |
| the peak with state five times the memory bound | 140,000 events/s were stored, at eight to ten times the bound |
| the peak with the page cache limited | 16,000 events/s were stored |
