# Writing the logs once

## The problem

At the peak a node wrote each event three times: 169 to 174 bytes to the write-ahead log, 97 to the shard's log with S2, and 61 to 65 more when that was packed into columns.
That is about 330 bytes for a row that packs into 65, and half of all that a node wrote. Three nodes on one disk passed what it takes, and the requests' syncs waited.

## The shard's log

| option | outcome |
| --- | --- |
| The active file names frames in the write-ahead log, and only the segment is written | Not built. That log would have to keep over two minutes, or 4 GB, and Raft's durability, copying, mending and salvage would all depend on a file that every shard shares |
| The active file grows into the segment, up to 2 GiB | Not built. Damage in the active file can't be mended, and one overwritten entry would have all of it written again |
| Larger files, each with its own index of keys | Not built. `explain` reads a page of each segment, so it would take as many times longer as the segments are smaller |
| Keep the files in the manifest, with one index for many | Not built. The manifest is written whole every 32 MiB, and would again have hundreds of thousands of files |
| **Append in columns, and keep the files as the parts of a joined segment** | Chosen. The manifest has one line for it. One type makes the parts read as one file, so scans, searches, erasures, pruning, mending and copying stay as they were |

[The format](../docs/formats/segments.md#joined-segments). The choices on the way:

- **Each piece is still unpacked and compared before it is written.** That is nearly half of an append's time, and the reason is [as before](segments.md#what-was-built).
- **A piece states its entries' term, number and size.** So opening a log unpacks nothing, and needs no secret.
- **A quiet shard's files are still copied,** since padding would stay for 62 days. At ten appends a second, 1/32 of waste is about 9,000 events/s, and 1/8 about 2,000. The limits are far apart because each change ends a segment.
- **An append that something waits for uses S2.** Columns take about 1 µs an event on one thread, which would bound an import, and a replica that is sent a megabyte at a time. Those files are copied as before. This was reasoned, and not timed.
- **A file with an erased identifier is copied.** A sweep relies on later segments having none. So once a cluster has had an erasure, joining unpacks each file to check.

### Measured

Three nodes of six cores at 165,000 events/s, from second 42 to 87 of one run each, with `perf` on one node. Bytes are the growth of its files.

| for each event | before | after |
| --- | --- | --- |
| bytes in the log's files | 93 | 73 |
| bytes in segments | 55, and 61 in a longer run | 5 |
| appending, µs | 0.42 | 0.96 |
| packing or joining, µs | 0.94 | 0.24 |
| unpacking for the recompute, µs | 0.14 | 0.45 |

So columns alone save about 22 bytes, and joining 56. The two cost 0.15 µs an event, or 0.025 cores at the peak.
The load's ids share a long prefix. With UUIDs, from `BenchmarkSegment` with `-format 4` and `5`, three times in turn on a crowded machine:

| | before | after |
| --- | --- | --- |
| bytes written for an event | 131.7 + 85.4 | 85.1 + 8.5 |
| bytes kept | 85.4 | 93.7 |
| a scan of recent entries, ns an event | 53 to 68 | 261 to 332 |
| one recent entry, µs | 25 to 38 | 108 to 141 |
| a scan of a segment, ns an event | 249 to 281 | 350 to 361 |
| one entry of a segment, µs | 127 to 142 | 123 to 153 |
| a search of the index, µs | 93 to 128 | 110 to 125 |
| an erasure's sweep, ns an event | 417 to 498 | 402 to 573 |

### What it costs

**Calls' marks stay until a segment is pruned.** They are 8 random bytes. With several shards that is two days, and the cost is under a byte on average. A lone shard never prunes, so its disk grows from 97 to 105 bytes an event.

| option | why it wasn't built |
| --- | --- |
| A second file for the marks, deleted later | A second sync for each append, and every reader needs both files |
| Marks in blocks of their own, punched out later | Ten holes and discards a second, and a copy would fill them again |
| Marks that count up from a random start for each coordinator | The next to try. A column of differences would take about a byte, in the write-ahead log too. It gains nothing for many thin callers, and changes the request's path |

**There are more files:** one for each 250,000 events until they are pruned. A lone shard that keeps 100 billion events has 400,000, and lists them when it opens. That wasn't timed.

## The write-ahead log

Of its 169 bytes, 33 are padding: half a block for each of 2,650 groups a second. That stays. A group that shared a 4 KiB sector with an acknowledged one could tear it, and drives misreport their sectors.
Of the other 136, about 80 are hashes and marks, which are random.

| option | bytes of 139 saved, with UUIDs | ns a row, on a crowded machine | outcome |
| --- | --- | --- | --- |
| Leave out the id's hash | 12 | | Not built. `velocity salvage` reads this log without the secret |
| Times, ids, and a list of the rows' flags and masks | 33 | 180 to 206 | Too slow for the loop. It is `538fca98` |
| Only times and ids | 25 | 92 to 138 | |
| **The same, reading a UUID eight digits at a time** | 25 | 80 to 90 | Chosen |

A [short row](../docs/formats/entries.md#write-ahead-record) moves all its other bytes as they are, so it needs no check that it reads back. At the peak it takes 0.09 µs an event, which is 1.5% of the loop's core.

Three nodes took 165,000 events/s from one Go client for 9 s, three times in turn. Bytes are from the groups in one node's files. Latency is for all the changes here together.

| | before | after |
| --- | --- | --- |
| bytes for an event, without padding | 136 | 111 |
| with it | 203, 236, 232 | 128, 128, 129 |
| p50, ms | 0.66, 0.64, 0.64 | 0.62, 0.66, 0.68 |
| p99, ms | 1.86, 3.39, 2.16 | 1.43, 1.94, 2.42 |

**The padded gain is partly luck.** This client's frames have about 35 rows, which took just over a block and now take just under one. With groups of mixed sizes, expect 111 + 33.
So the two logs now write 206 bytes for an event here, and about 222 in general.

**No gain in latency is shown.** In the two runs of 88 s above, the median second's p99 was 1.76 before and 2.27 after. The new build's last 28 s had 3 to 8, and the old one had two seconds of refusals. Neither was traced.

## Wrong guesses

- **That two clusters could be compared side by side,** with four cores for each node. Both were overloaded from the first merge on, and the new one refused more: 16% against 9%. That led to the appends in haste, which also apply once a replica's memory is nearly full.
- **That tests could go on finding an entry by its text.** Labels and ids are now Huffman-coded from the start. Those tests seek an identifier's hash, or try flips on a copy of the disk.
