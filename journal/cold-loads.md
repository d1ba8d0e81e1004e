# A node whose memory is full

**Problem.** A node that evicts spent 27 µs on an event, against 15 on a young one: 6.9 on cold loads, 2.5 on eviction and 1.4 on key filters. At 165,000 events/s it was 98% `ok` at best.
A load cost 27 µs from the page cache and 70 from the disk, since each took a job, a queue and two wake-ups. Filters without room were mapped, so a page fault could stop a worker.

All figures are single runs.

## What each change gained

`BenchmarkWorkersThatEvict` has 5.6 evictions and 0.3 loads an event, and about 11 runs. These three builds ran side by side on a busy machine.

| workers' µs for an event | all | eviction |
| --- | --- | --- |
| before | 14.9 | 2.7 |
| cached blocks are read by the worker, just before their group of touches | 12.8 | 2.7 |
| and the slot has the key's credit, so eviction reads only its victims | 11.1 | 1.0 |

A record that is loaded for a group needs no pin, since nothing is evicted until the command ends. If its touch must wait after all, it is loaded again the slow way, which pins it.

| change | gain |
| --- | --- |
| One filter of the evicted keys, in place of the newer runs' | None in that benchmark, where it took 12.2 µs: its own headers missed the cache, and the old runs weren't merged. With the headers prefetched, on nodes of 2 GiB with 13 to 22 runs, finding keys went from 4.6 µs to 3.6 |
| A set's filters listed side by side, and a key's bits worked out once | 229 ns to 148 for twelve filters (`BenchmarkAbsentKeysInOrder`) |
| Blocks of 1,000 bytes, from 4,000 | A cached load went from 6.9 µs to 5.0, with the kernel's part. The first run was on a starved host. The index takes four times the RAM |

So a cold key still asks several filters, and not two: the evicted keys' filter remembers about twice as many keys as are resident, and all runs before that are asked.

## Reading without waiting

| option | outcome |
| --- | --- |
| Linux's older asynchronous I/O | Not built. It needs direct I/O, so a miss would never fill the page cache |
| `preadv2` without waiting, and one job for each batch's misses | 18 to 19 µs a miss in batches of 16, and 1.3 to 1.5 for a lone cached read. It is what the simulator and most containers get |
| **io_uring through the page cache** | 16 to 18 µs a miss, and 1.9 to 2.2 for a lone cached read |

**Wrong guess:** that io_uring would win clearly. At the peak a group has less than one load, so there is little to batch. On nodes that read from the page cache, loads took 4.5 µs without it, and 5.0 to 5.4 with it.
It stays because it starts no goroutine, and lets no slow read hold up the rest of its batch. The two weren't compared on a node that reads the disk. If it doesn't win there, delete it.

Merges used to drop what they wrote from the page cache. Runs now stay there, or each lap would send every cold key to the disk. That wasn't timed by itself.

## Filters without room

A filter keeps only the first words of each line. That gives eight steps, and needs no change to the file. By arithmetic, halving a filter by joining lines errs for 17% of keys at 5 bits, where two words err for 11%.
The price: once the runs are about 50 times the memory, large ones have no filter, and every absent key reads each. A filter keeps the words that it got until its file is written again.

## The tail

With all of the above, most seconds on nodes of 5 GiB had a p99 of 1.4 ms, but some had 15 to 30, or refusals. **Wrong guess:** that laps or the log's packing did that. With both off, nodes of 2 GiB still had such seconds.

A sweep's CPU time, by the quarter second, showed bursts. Each merge or lap has its filters twice for a while, which takes room from the records. That left enough places unused to start a compaction, at full speed.

| ns of sweeping for a touch | usual | worst quarter second |
| --- | --- | --- |
| before | 160 | 1,640 |
| compaction goes only as fast as the waste grows, and less room is followed gradually | 170 | 610 |
| and a dip of up to a fifth starts none | 160 | 440 |

The first two ran together on a busy machine, and the third alone.

## Which keys stay

The old rule demoted regular keys at random once the others were an eighth of all, and it counted those that couldn't yet be evicted. A credit of three bits needs no counts.
In the benchmark it loads as many keys as the old rule, 0.295 an event against 0.291. `TestRegularKeysStayResidentThroughALastingFlood` holds it to 99% of the regulars, under nine fresh keys for each visit of one.

On a real node that failed: credit wore down with every generation of fresh keys, however little room the regulars took. A node had 200,000 cards with three events each,
which then stayed idle through a flood of fresh devices.

| credit wears down | memory, flood a second, generations | cards still resident |
| --- | --- | --- |
| always | 512 MiB, 27,800, about 40 | none |
| only while its keys crowd the table, or whenever the records are past their room | the same | under 1%, since the rows that the stream lacked filled the room |
| the same | 1 GiB, 55,600, about 20 | 81% |
| **only while they fill half of the table** | 1 GiB, 27,800, about 20 | 1%, since the flood's own repeated cards and addresses came to fill that half |
| the same, but each card comes again every 68 s, or about five generations | 1 GiB, 27,800, about 20 | all |

With two thirds in place of half, a node with little memory read 18% less early in a load, and as much later. That failed a test of the ratio of the two, which half passes narrowly.

## Where it stands

Nodes of six cores on a quiet 32-core EPYC, with attacks and retries. No answer was wrong. **All of these came before the two changes to compaction, whose effect on latency hasn't been measured.**

| | events/s | `ok` | p99, ms | |
| --- | --- | --- | --- | --- |
| three young nodes, 30 s | 165,000 | all | 1.7 | |
| of 5 GiB, 85 s, with a lap | 165,000 | 99.7% | 36 | 1.00 reads a load. An earlier run, on a starved host, was 98.4% `ok` |
| of 2 GiB, 30 s, with a lap | 165,000 | all | 23 | µs for an event: loads 1.4, eviction and compaction 1.8, filters about 2.6 with 15 to 24 runs. A sixth of a core was stolen |
| one node of 512 MiB, with 3.5 GB of runs and ids, and 1.7 GB of log; the runs dropped from the page cache twice a second | 30,000 | all | 6.7 | 38,000 loads/s at 1.04 reads. A load took 17.6 µs in the kernel, and 6.1 outside it. The log's packing was still catching up |
| three young nodes with 165 features | 60,000 | all | 2.2 | before the filters were listed side by side, which then took a tenth of the CPU |

Filters now cost the most on a small node. Its runs pile up while a lap gives way to requests, and the evicted keys' filter covers only the last few.
