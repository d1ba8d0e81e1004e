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

## Who waits for the disk

The log belongs to the loop, which must not wait. The candidates were Linux's asynchronous I/O, submitted by the loop and signalled by an eventfd, and a
thread of its own. The load average was 17 to 40 and the disk was shared, so the ways took turns of 100 ms within one run. "Quiet p99" is the p99 of the turn at the
first decile. Three logs on an open loop, from `Append` to `Synced`, in µs; runs of 60 s at 23, 70 and 23 MB/s each:

| | p50 | quiet p99 | the loop's time for a write, p50 | of 1,000 writes, the loop slept in |
| --- | --- | --- | --- | --- |
| asynchronous I/O | 1,010, 1,065, 650 | 1,096, 855, 745 | 26, 29, 21 | 1.8, 0.9, 0.6 |
| **a thread** | 1,292, 1,185, 803 | 1,482, 1,064, 957 | 17, 17, 16 | under 0.1 |
| asynchronous, but the first write of each clock tick by the thread | 1,152, 1,200, 681 | 1,283, 1,091, 963 | 26, 27, 22 | 1.6, 0.6, 0.8 |

Asynchronous I/O is 0.1 to 0.4 ms quicker, but `io_submit` can block. It stores the file's new modification time first, and `RWF_NOWAIT` didn't stop that on ext4.
This machine's ext4 has no journal, which hides most of it. On one with a journal, on a loop device and beside three writers that sync, the loop slept in 227 of 11,811 submissions,
and in none once it was mounted with `lazytime`. Beside busier writers it was 13%, for 0.7 ms at the median. A node can't choose its mount's options.

The third row avoids the journal, since the time moves with the coarse clock: 6 sleeps in 10,459 there. But its tail is the thread's, it still slept on the shared disk for
a reason that wasn't found, and it is 120 lines more. So the thread stayed at first, and the other is in `8aa3397`. The simulator uses a job, which it can hold back.

**That was later reversed.** Switched on and off within runs of the whole product, asynchronous I/O took 0.07 to 0.11 ms off the client's p50, and 0.19 and 0.36 off its p99, on quiet hosts.
A thread that polls before it sleeps got back only part of that (it is in the parent of `873f78a`). When `io_submit` waits for the journal, the write would have had to as well, and two other replicas answer.
The price is that a frozen file system stops that node's loop, so that it looks paused instead of saying what is wrong. The thread remains for writes that the kernel turns down.
Two five-minute runs on different hosts, one with each, both had a p99 of 2.13 ms, so the gain is shown only within runs.

Also tried, in a program that only wrote, with three logs at 70 MB/s. Other programs set every p99 there, so these are p50s:

| change | result |
| --- | --- |
| A goroutine for each write | 663 and 881 µs, against the thread's 640 and 770 |
| The thread spins for 60 µs before it sleeps | 842 against 770; with one log, 595 against 651 |
| Two writes in flight, with two threads | 674 and 845, against 640 and 770 |
| Two in flight, asynchronously | 460 and 559, against 536 and 655, for nearly twice the writes. A hole before an intact group would no longer prove damage, so it needs another format |

## Records that outlive their process

A replica tells its peers that it holds a frame before the sync. If a kill could lose that frame, every killed node would have to drain. So groups gather in the witness's
file, which is in memory, and the disk reads them from that mapping. An append is the copy that it always was, and one more store.

- Two buffers take turns, not a ring, so a quiet node keeps touching the same few pages.
- Touching a hole in a full tmpfs raises SIGBUS, so a buffer grows by writing zeros to the file. If that fails the group moves to the heap, and a kill then costs a drain. Refusing
  writes instead would let a full `/dev/shm` stop a cluster. Logs ran at 70 MB/s in a tmpfs of 100, 256 and 300 KiB.
- A position doesn't show whose records they are: a copy of the folder can reach the same one on its own. The witness names the last synced group by salt and checksum.
- That a record was forgotten stays in the witness until the node has acted on it. Otherwise a second kill, just after `Open`, would hide it.
- Each group is zeroed when it is synced. That is simpler than purging the buffers for an erasure, and it makes the padding free.

The loop still checksums and zeroes a whole group at a stretch, so the group after a long stall holds it up in proportion.

## Making files under load

Three logs at 70 MB/s, while each also filled a new file with zeros, in turns of 100 ms. In µs:

| | p50 | quiet p99 | MiB/s of zeros for each log |
| --- | --- | --- | --- |
| no filling | 1,166 | 1,789 | |
| 128 KiB at a time, back to back, as at first | 1,844 | 2,867 | 160 |
| the same, with direct I/O | 2,567 | 3,483 | 234 |
| 64 KiB, resting as long as each took | 1,368 | 1,880 | 46 |
| the same, with direct I/O | 1,547 | 2,063 | 67 |

So files are made and freed through the [scheduler](disk-scheduler.md). From an empty folder, with records released after a second, the logs then extend their own files for
about a second, and after 3 s only rename them: 194 to 231 MiB each. They wrote 444 and 535 MiB of zeros in all, against 990 and 1,164 unpaced, when they took 4 to 5 s and made more
files than they kept. Those runs were too noisy to show the tail. Removing small free files in place of extending them changed nothing.

## Reusing files safely

A reused file is full of valid old groups. A file header with a generation number would need its own write and sync before
the rename, and could be torn. A random salt in the file's *name* makes reuse one atomic rename, and bytes inside an event
can't imitate a group, because a caller doesn't know the salt.

Each group stores the released position, and a file goes only after a later file has stored a position past it. So a missing
file always shows as a hole, with no manifest to keep up. If no spare is ready, the active file grows: slower, but a request never
waits for a file to be made.

## Deleting a file stalls the disk

The first version replaced small files with larger ones as load rose, and p99 was 17 to 33 ms in those seconds. The first guess
was the zero-filling, but waiting for each piece changed nothing. A trace of slow calls showed that
syncs stalled whenever any of the three logs *removed* a file: freed blocks are discarded at once, and other writes queue behind that.

One writer syncing 8 KiB while six 32 MiB files were freed, three runs:

| | third-worst sync, ms | time to free a file, ms |
| --- | --- | --- |
| nothing freed | 0.4, 1.1, 2.2 | |
| unlink | 4.8, 6.4, 4.5 | 4 to 6 |
| unlink, then truncate 512 KiB at a time | 1.0, 1.7, 1.8 | 20 to 26 |

So small files are now extended and reused, and what must go is freed in steps. That explains stalls of about 5 ms, not all of
the 33: one later run still had a p99 of 17 ms. A trace of another showed stalls of 8 to 18 ms with next to no discards, while the kernel had 1.6 GB
of other programs' dirty pages to write. Measure on a quiet disk.

## The first engine's result

With a lock, a job for each write and a callback for each record. Three logs in one process, each given 130 bytes an event on an open loop, timed from `Append` to its callback for 2 s after a warm-up:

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

Fifteen more were planted in the handling of unsynced records and versions. Four passed. Two got tests, one was a needless rename, which went, and one dropped a sync
that the reading after it repeats.
