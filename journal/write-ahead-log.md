# The write-ahead log's sync

Every answer waits for one sync on two nodes, so the sync's tail is the product's tail. The target is 2 ms at p99.

All figures are from a 32-core virtual machine with one virtio disk (ext4, mounted with `discard`). Builds and tests ran on it
at the same time, so compare rows of one table, not tables.

## How to write a group

Three writers overwrote files that had been written beforehand, back to back, for 1.2 s. p50 / p99 in µs, two runs:

| | 4 KiB | 32 KiB | 32 KiB, beside 96 logs writing 256 KiB each every 40 ms |
| --- | --- | --- | --- |
| write + `fdatasync` | 318 / 584, 318 / 535 | 281 / 514, 299 / 508 | 430 / 4,020, 386 / 3,421 |
| `O_DIRECT` + `fdatasync` | 236 / 451, 266 / 485 | 290 / 503, 301 / 516 | 354 / 1,996, 284 / 2,298 |
| `O_DIRECT` and `O_DSYNC` | 225 / 429, 263 / 458 | 243 / 438, 281 / 479 | not run |

Kept: `O_DIRECT` with `O_DSYNC`, one system call a group. It falls back to the first row where direct I/O is missing.

## Reusing files safely

A reused file is full of valid old groups. A file header with a generation number would need its own write and sync before
the rename, and could be torn. A random salt in the file's *name* makes reuse one atomic rename, and bytes inside an event
can't imitate a group, because a caller doesn't know the salt.

Each group stores the released position, and a file goes only after a later file has stored a position past it. So a missing
file always shows as a hole, with no manifest to keep up. If no spare is ready, the active file grows: slower, but a request never
waits for a file to be made.

## Deleting a file stalls the disk

The first version replaced small files with larger ones as load rose, and p99 was 17 to 33 ms in those seconds. The first guess
was the zero-filling, so `WriteBack` now waits for each piece; the stalls stayed. A trace of slow calls showed that
syncs stalled whenever any of the three logs *removed* a file: freed blocks are discarded at once, and other writes queue behind that.

One writer syncing 8 KiB while six 32 MiB files were freed, three runs:

| | third-worst sync, ms | time to free a file, ms |
| --- | --- | --- |
| nothing freed | 0.4, 1.1, 2.2 | |
| unlink | 4.8, 6.4, 4.5 | 4 to 6 |
| unlink, then truncate 512 KiB at a time | 1.0, 1.7, 1.8 | 20 to 26 |

So small files are now extended and reused, and what must go is freed by `vfs.Shrink`. That explains stalls of about 5 ms, not all of
the 33: one later run still had a p99 of 17 ms. A trace of another showed stalls of 8 to 18 ms with next to no discards, while the kernel had 1.6 GB
of other programs' dirty pages to write. Measure on a quiet disk.

## Result

Three logs in one process, each given 130 bytes an event on an open loop, timed from `Append` to its callback for 2 s after a warm-up:

| events/s on each log | shard logs beside them | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 165,000 | none | 0.49 to 0.62 | 1.5, 1.5, 1.8, and the 17 above |
| 165,000 | 96, 48 KiB each every 40 ms | 0.71, 0.79 | 2.0, 2.9 |
| 1,000,000 | none | 0.56, 0.60 | 1.3, 1.4 |
| 1,000,000 | 96, 280 KiB each every 40 ms | 2.3 | 11.5 |

The last row writes over 1 GB/s to one disk. See [shard-log.md](shard-log.md) for what was tried against it.

## A failed sync, across a restart

After a failed sync Linux marks the pages clean. They still read well, so the *next* process would replay them, sync without
error, and trust bytes that the disk never got. Writing the tail again would risk tearing a synced group. Both logs instead sync, evict the
file from the cache, and only then read it. The simulated disk models this.

## Do the tests bite?

Sixteen faults were planted in the two logs, one at a time: a dropped file or folder sync, a fixed salt, no padding, no eviction, a file
freed early, and so on. Two passed at first: the write-ahead log's folder sync at start, and the size check of full shard files. The tests
were extended, and now catch all sixteen.
