# The shard log's layout

**Partly superseded** by [the disk scheduler](disk-scheduler.md), for how and how often it is synced. A node now has one shard log by default.

A node has 32 shard logs, each synced about 25 times a second. Nobody waits for them, but they share a disk with the
write-ahead log, for which everybody waits. The machine and its noise are as in [write-ahead-log.md](write-ahead-log.md).
The buffered appends chosen here later gave way to direct, paced ones: see [disk-scheduler.md](disk-scheduler.md).

## Do 96 logs hurt the write-ahead log?

Yes. Three writers synced 32 KiB back to back (`O_DIRECT`, `fdatasync`), with a p99 of 0.5 ms alone. Their p99 in ms, two runs, beside 96
logs that each wrote and synced every 40 ms:

| The 96 logs | 32 KiB each (80 MB/s) | 256 KiB each (630 MB/s) |
| --- | --- | --- |
| buffered append | 0.90, 0.89 | 2.0, 2.3 |
| the same, after `fallocate` | 0.87, 0.96 | 2.6, 2.2 |
| buffered overwrite of a written file | 0.81, 1.04 | 1.9, 1.4 |
| direct append | 1.23, 1.02 | 5.5, 4.4 |

The expectation was that appends would hurt through their metadata. Mostly it is the bytes: overwriting gains little, and
an archive would have to write every file twice to get it. Kept: a buffered append to one file a shard, which also leaves recent entries
in the cache for the recompute. One shared file for all shards was not built. It would save syncs, not bytes, and would tie together the shards'
expiry, moves and damage.

Tried with the real logs, at 1,000,000 events/s and 280 KiB appends. The rows come from two sets of two runs:

| Shard appends | write-ahead p99, ms | append p50, ms |
| --- | --- | --- |
| as they come | 8.9, 10.7; 14.9, 23.0 | 2 to 5 |
| one at a time on each node | 6.6, 4.1 | 3 to 4 |
| one at a time, in 64 KiB pieces | 3.2, 4.0 | 57, and a third of the appends missed |
| two at a time, in 128 KiB pieces | second set: 10.8, 9.5 | 31 to 39 |
| all at once, in 64 KiB pieces | second set: 25, 124 | 4 to 12 |
| 70 KiB every 10 ms | second set: 32, 38 | 9 |

None reaches 2 ms, so none was kept. Taking turns is the one to try again on a quiet disk. What does help is fewer bytes, fewer
syncs, or a disk for each node.

## Compression

Synthetic rows of 75 bytes on average (one in five whole, keys skewed over 10 million), in blocks of 256 KiB, on one core:

| Codec | size | compress, MB/s | decompress, MB/s |
| --- | --- | --- | --- |
| S2 | 81.1% | 671 | 2,336 |
| Snappy | 81.1% | 611 | 1,731 |
| S2, better | 77.9% | 335 | 1,749 |
| zstd, fastest | 78.2% | 86 | 1,241 |
| zstd, default | 75.6% | 54 | 1,113 |

Kept: S2. zstd saves three more points for eight times the processor. At first only sealing compressed, and it took every file, because it also drops the padding, which is
nearly all of a quiet shard's file.

## Writing a busy log once

So an event was written raw, read again five minutes later, written compressed and freed. That was over a third of a node's background disk
traffic, which sets the requests' tail. Now `Append` compresses each piece, and only loose files are sealed.

For each event, on 3 million of the reference mix (121 bytes a row), in entries of 23 KB and appends of 2.3 MB. The times are user processor time,
the range of three runs on an AMD EPYC machine that was overloaded, so only their proportions count:

| | before | after |
| --- | --- | --- |
| bytes written | 121.0 + 91.6 | 91.7 |
| bytes read, and then freed, by sealing | 121.0 | 0 |
| bytes read by a scan of recent entries | 121.0 | 91.7 |
| append, ns | 106 to 179 | 233 to 286 |
| sealing, ns | 360 to 403 | 0 |
| scan of recent entries, ns | 51 to 95 | 113 to 138 |

The choices on the way:

- **A frame's header comes first, and depends on all of the compressed body.** Compressing twice would double the cost, and holding the body would take memory
  in proportion to the append. So the first MiB is held back and written last. A CRC is linear, so the header's share is added to the body's afterwards.
  An append takes 2 MiB of pooled buffers, and as many writes as before.
- **One overwritten entry makes a file loose**, not only a majority of them. It is rare, and then a file that isn't loose has live entries alone. So an erasure
  can scan it and leave it, where it would otherwise have to rewrite the whole archive.
- **A file is also full by its uncompressed bytes.** Otherwise entries that compress very well would bound neither its index nor the work at start.
- **Sealed files have the same pieces**, so one function compresses. A piece's first byte names the method, which leaves room for a column codec.
- **Start-up still asks for the size of every unsealed file**, though most files are now unsealed. A slow backup can copy any of them while it grows.

## A manifest

File names alone can't show that the oldest or newest file is missing, and `Term` would need a read of every file at start. A manifest gives both,
and makes reset, expiry and sealing one rename each. It is rewritten whole, about 30 bytes a file, so a shard with 100,000 files would
write 3 MB at each roll: raise `FileSize` long before that.

An overwritten suffix is never truncated. The new entries are appended, and a file's or frame's live range ends where the next begins. So an
append stays one write and one sync, and readers need no lock.

A scan of cached plain files runs at 5.5 GB/s, with 13 allocations for 4,096 entries (`go test -bench Scan ./internal/storage/shardlog`).
