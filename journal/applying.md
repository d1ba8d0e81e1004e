# The cost of ordering and applying

**Superseded** by [cover](cover.md): the log takes whole frames, which are counted when they are held.

## The problem

Behind the requests, a node spent about 9 µs an event at 100,000 events/s on packing entries, Raft, log writes and applying. The aim was 2.5, which was **not reached**.

## What was done

| step | before | after |
| --- | --- | --- |
| Decode an event with its position in a register, not in a `codec.Reader` | 57 to 73 ns a row | 17 to 27 |
| That, a family's hash seed worked out once, and a table of its plain features by event type | 146 to 180 ns for a row, key and fact | 74 to 88 |
| Write a slim row in place | 87 to 103 ns | 40 to 54 |
| Decode an entry before taking the lock, and double it to 4 KiB | | not timed alone |
| Hand a batch to Raft eight entries at a time, since it copies each | one hold of 95 µs on average, growing with the rate | about 35 µs each, by arithmetic |
| Drop log files from the page cache once recomputed | | not timed |

After the first four, a node of two shared cores at 70,000 events/s spent 5.9 µs (one profile). Of that, 2.5 is for each batch, a fixed 0.18 of a core, and would be 0.35 µs at
500,000/s. Of the rest, 2.2 is the counters' cache misses and 1.2 is the log's own. An import's proposals still hold the lock for up to 64 entries.

## Not kept, or not built

- **Keeping keys and facts with the pending row.** Working them out again takes 55 ns. Keeping them is two more cache lines, written on the request path and missed when applied.
- **Ordering every 100 ms.** At 50,000/s it saved 0.08 of a core (58 and 61 µs an event on all nodes, against 64 and 73). That sum is fixed, so it vanishes at the rates that matter, where batches would near a megabyte.
- **Another way to write.** CPU for one synced append, with 20 files written every 40 ms:

  | | 72 KiB | 352 KiB | reading it back |
  | --- | --- | --- | --- |
  | buffered | 535 to 541 µs | 628 to 678 | 9 to 27 |
  | after `fallocate` | 495 | 600 | 65 to 186 |
  | direct | 438 | 486 | 21 to 100 |
  | direct, after `fallocate` | 399 | 478 | 14 to 70 |

  We had blamed the fresh pages, but most of it is the sync. Direct writes would make the recompute read from the disk that the write-ahead log waits for.
- **Smaller rows.** An event's rows are 354 bytes on a node. Times as differences and one byte for the masks would save about 65, or 8% of all that is written, for a new format that
  must be expanded to be read. So the bytes written an event are unchanged.
- **Our own encoding of Raft's messages.** Five allocations an entry come to about 0.05 µs an event.
