# Packing the log into segments

**Partly superseded:** a busy log is now [written once](writing-once.md).

## The problem

At 55,000 events/s the log holds 295 billion events. With UUIDs as ids, a row took 132 bytes after S2, since hashes and hex digits don't compress.
A shard had about 300,000 files, and its manifest of 9 MB would have been written again every few seconds. Nothing led from an identifier to its rows,
so `explain` and an erasure's preview read everything: 29 s at 40 million events, and hours at full size.

## The roofline

An everyday event has five identifiers of 12 bytes, a UUID of 16 and a call mark of 8. All are random, and within one block nearly all differ, so
a block can't go much under 84 bytes a live event, or 76 an imported one. An index that tells 4,096 spans apart, and errs once in 50 searches, takes
about 19 bits for an identifier that occurs once, and less for one that recurs.

## What was built

[The format](../docs/formats/segments.md). The choices:

- **Blocks of 64 KiB, and an index of spans of 512 KiB.** A prototype had one size for both, 4,096 rows. Reading one entry for a repeated id then took 316 kB and 2 ms.
  But large blocks gain little, because only merchants recur within them. Small blocks cost about 1.5 bytes an event, and a single read stays one of 30 kB.
- **Every block is unpacked and compared before it is written.** That is over a fifth of the cost. The log can't be replaced, and all replicas run the same packer,
  so a mistake in it would destroy every copy. It also means that the codec needs no care for malformed or oddly encoded rows: such a block is stored with S2.
- **Entries come back byte for byte**, with frames' ids and call marks. So nothing above the log changed. The marks cost 8 bytes a live event. They have a column of their own,
  and [have since gone](pruning.md#calls-marks).
- **A segment grows by one file at a time**, spread over the time between recomputes. Packing 2 GiB at once would read and write at 100 MB/s for a quarter of a minute, and
  [background bytes set the requests' tail](shard-log.md#writing-a-busy-log-once). Each file is still in the page cache when it is packed, so the cost is one more write and no read.
- **Removed files are freed a file's worth at a time.** A finished, pruned or expired segment would otherwise free 1.5 GB in one go, which is 3,000 steps of about a sync each. That is by arithmetic, and wasn't timed.
- **The keys of the segment under way can be searched in memory.** Otherwise `explain` would scan up to 16 million events before it came to any index.
- **Four bytes of memory for each identifier and block**, off the heap. The prototype's eight, with their growth, took 820 MiB for 16 million events, and this takes about 300.
  A segment ends early on a node with little memory.
- **A damaged page of keys is no damaged log.** The search then names the whole segment. Rebuilding terabytes for a page that can be done without would be out of proportion.
- **Files near their expiry are skipped.** On a log from an earlier release, packing starts at the oldest file, which expires before the segment is finished, again and again.

Packing in `Append`, in place of S2, would write each event only once. It wasn't built: slim guests and classes of retention need a second writing anyway,
and the columns would be paid for on the urgent path.

## Measured

`go test ./internal/replica/entry/columns -bench Segment -benchtime 1x`, with unscaled keys and UUIDs:

| | live: before | packed | imported: before | packed | the prototype |
| --- | --- | --- | --- | --- | --- |
| bytes an event, with the index | 131.7 | 94.1 | 124.2 | 85.5 | 85.0, without marks or frames |
| packing, µs an event | | 1.36 to 1.42 | | 1.31 to 1.39 | 1.14 |
| a scan, µs an event | 0.09 | 0.32 | 0.09 | 0.30 | 0.38 |
| one old entry from the page cache, µs | 40 | 125 | 54 | 150 | 1,500 |

That is a million events, on a Xeon whose other cores were busy. A search of a cached index takes 90 µs.

**The aim of 1 µs is missed.** The prototype had taken 0.5 to 0.9 on a quieter machine. It also made no marks, which are five keyed hashes and 0.18 µs, didn't check its blocks (0.31),
and didn't read the log (0.1). Columns take 0.29, their Huffman tables 0.12, and the index 0.23. Leaving short columns of many values without a table cost 0.02 bytes, and saved less than the noise.
A later profile had nothing above SipHash's 13%, and one of reading an old entry was as flat, so both stay as they are. Putting together only the rows of a sought id would, by that profile, take a read from 113 µs to about 65, without the check of the whole block. What is left to try is SipHash for several identifiers at once.

One node of 6 GiB imported 50 million events into seven segments, at 86 bytes an event. On that busy machine, `explain` of a card with 130 events took 0.7 to 1.4 s, where it had taken 29 s at 40 million.
About 0.2 s of that is there for a key without events too, and the rest seems to be reads of the disk: passing over the blocks that lack the identifier showed no gain through the noise.

**The cost in p99 is unconfirmed.** Three nodes of six cores took 165,000 events/s, with segments cut to 256 MiB and a recompute every 8 s, so that each run finished one.
The host was starved in five runs of six, less so with each:

| run | before: p99 in ms (seconds that the cores waited for the host) | with packing |
| --- | --- | --- |
| 1 | 1,057 (357) | 1,036 (321) |
| 2 | 22.0 (196) | 12.7 (145) |
| 3 | 7.8 (92) | 2.54 (5) |

No answer was wrong. The nodes' processor time was 111 to 118 s each without packing, and 113 to 115 s with it, in runs 2 and 3.

## Scanning faster

A backup of packed segments made 1.2 to 1.4 million events a second, on one thread. Unpacking was over half of its time, and its profile is flat: copies 25%, the id's hash 14%, spelling the UUID 14%.

| option | outcome |
| --- | --- |
| Spell a UUID from a table, in whole words | Kept. A scan went from 397 to 349 ns an event for live rows, and from 349 to 323 for imported ones, in single runs on busy cores |
| Visit one window while other threads unpack the next | Not built. A visitor may block on a slow reader, and would then hold a thread of the stream's |
| **Unpack the blocks of a megabyte on three threads, and then visit them** | Kept. It begins with a scan's second window, so a search for one entry pays nothing. Batch jobs and a busy node use one thread |

**Wrong guess:** that this would speed a backup up. It gained nothing, since the reading thread waited for every frame's write: having woken the sender, it found the buffer still full. It now goes on for up to a megabyte.
One node of six cores sent 5 million events, of which 86% of the bytes were packed, as one stream that was thrown away. The host was starved, which makes waking a thread dear.

| build | seconds, in two runs |
| --- | --- |
| three threads unpack, and the reader waits | 6.2, 6.3 |
| one thread unpacks, and the reader goes on | 3.8, 3.7 |
| both | 3.2, 2.9 |

With both, and with [its stretches read side by side](backups.md#speed), a backup took 2.3 to 2.4 s, which is 2.1 million events a second. It had taken 6.0 to 6.4.
