# Making the recompute cheaper

**Superseded** by [runs](runs.md).

**Problem.** A node's profile at 100,000 events/s gave the recompute 1.1 µs a copy: two fifths writing, a third merging and a quarter reading the log.
The aim was 0.4 µs, whatever the size of the view.

## Result

The first engine's `BenchmarkRecompute`, with `-benchtime Nx`, copied to `7d7fef8` for the first column. It is one shard with its log in RAM,
a 64 MiB cache and 500,000 rows a generation. The figures are the process's CPU time in ns a row, with the reads of old records and the segment's writes: the lowest and highest
of three runs on a quiet machine. The second column includes the changes to the cold store and to decoding events.

| | before | after |
| --- | --- | --- |
| everyday mix, first generation | 836 to 1,384 | 353 to 462 |
| everyday mix, mean of ten | 1,011 to 1,167 | 673 to 696 |
| one IP, a million accounts in two generations | 1,969 to 2,360 | 934 to 1,119 |

**Two million rows a second holds only for a first generation.** A real node also reads its log and gives way to requests. Midway through these changes, on a busy machine,
its profile still gave 0.97 µs a copy.

- Copies have fixed fields, and are encoded once as they are read. A new id is then an append of bytes, and only a repeated one is decoded and ranked.
- Copies are dealt into 128 ranges of keys as they arrive, and each range is sorted, merged and written while it is in the CPU's cache. For that, a large key's entries share its top bits.
- **Wrong guess:** that these would be enough. The first version of both went from 1,510 to 1,270 ns on the busy machine, and the profile was flat: no line but system calls had over 5%.
- Prefetching fences for ascending keys repeated the search that the read then made, and was removed.
- **Not built:** writing only what is new and merging at read time. It would spare the reads of old records, but a cold request would read several segments.

## It isn't linear

From 4 generations to 40, on the busy machine, a row went from 780 to 1,360 ns and from 66 to 190 bytes written, both with compaction. More of the keys are then
old, so each costs a read, and records fill up. In the fortieth generation a row wrote 21 bytes for new keys, 80 for other small ones, 40 for large keys' records,
17 for their indexes, 9 for pages and 4 for members. Each of those has a limit for a row, about 1.5 KB at worst, but the mean was still rising.
The index's parts have been made larger and adjacent since.

Whole nodes with 320 MiB took 8.4 s of CPU and wrote 0.41 GB for 500,000 cards, and 72 s and 3.2 GB for 5 million. Fixed costs flatter that pair.

## One IP with a million accounts

A recompute of 1,000 more accounts took 8 ms and wrote 360 KB, where the first million had taken about a second.

Three nodes of six cores, recomputing every 8 s, got `--rate 50000`, and from a second generator `--scenario wide-ip=60000` for 18 s. In three runs no answer was wrong, at about a million accounts.
But 2 to 9% of the IP's events were refused, and **the other keys did slow down**: their median went from 1.2 to 1.5 ms to mostly 2 to 8, and their p99 from 2 to 4 ms to mostly 10 to 50, with worse seconds.
The load more than doubled, the host was short of CPU, and there was no run with as much everyday traffic, so the wide key's own share isn't known. In a profile of a similar run,
looking ids up in its index took 3% of a node.

## Audits

An audit passed `--memory` by 7%. Four shards were audited at once, each with the whole share for jobs, in a list on the heap that left as much garbage again as it doubled.
They now split the share and hold their copies off the heap, which costs more passes over a large log. With 4 million cards and a bound of 320 MiB, nodes peaked at 319 MiB
in the load, 303 in an audit, and 297 in the rebuild of an emptied one. That rebuild had no change of its own, and the larger one that passed the bound by 5% wasn't repeated.
