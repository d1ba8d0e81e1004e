# Making a key cheaper

**Superseded** by [records](records.md).

## The problem

A key cost a replica 4 to 5 µs, against a goal of 1.5. On the test machine a cache miss takes 344 ns, or 198 with huge pages, and
the first touch of 2 MiB takes 5 to 10 ms. Any core serves any shard, and a shard gets 3 to 12 keys a frame, so nothing stays cached.

All figures are CPU profiles of one of three real nodes with four cores each, under `velocity load`, divided by five keys an event.
Each is one run, with other work on the same cores, and the same binary varied by a third or more. Only large changes mean anything.

## Everyday keys

µs a key. Requests are hold and read. Both they and applying include their prefetches, and leave out hashing the keys.

| version | events/s | requests | apply | stream | notes |
| --- | --- | --- | --- | --- | --- |
| before | 40,000 | 3.3 | 1.1 | 0.33 | peak memory 4.6 GB |
| tables off the heap | 40,000 | 2.0 | 0.74 | | 2.4 GB |
| cells, quiet keys, frame-wide prefetch | 100,000 | 1.6 | 0.55 | | 1 or 2 segments |
| one more step of prefetch, larger cells | 80,000 | 1.75 | 0.48 | | up to 10 segments |

**The goals of 0.6 µs for a request and 1.5 in all were not reached.** With the recompute a key still costs about 3.5 µs, of which the stream has 0.1. The profile is now
flat: the largest line is the prefetch instruction itself, which waits once the core's miss queue is full.

- **Off the heap.** The cache's growth alone was 24% of a node's CPU, nearly all page faults: it quadrupled when one set overflowed. It now doubles.
  Freed pages join again for other uses ([sizing](sizing.md) has the allocator). `MADV_POPULATE_WRITE` touches pages from a system call,
  where a plain store would hold a scheduler slot and the collector for milliseconds.
- **A lone pending copy lies in one cell** that its key's hash picks, in place of an index slot, a queue and a three-line record.
  My first guess of 2,048 cells was too few: the log orders every 40 ms, so a shard has about a thousand copies pending.
- **Quiet keys get no stream buckets**, and aren't resolved unless they are read again. A read walks their copies for the ids anyway.
  A stream job for each log entry cost more than the entry's copies, so it now runs every 50 ms.
- **A key lists its first eight copies**, which makes one step of prefetch out of up to eight.
- **Index searches start on a cache line**, at most 5/8 full. At 3/4 and from any slot, misses on the second line were the largest item after the prefetches.
- **Wrong guess:** that read-only directories of 2 KiB a shard would stay cached. Reading them took 90 ns a key, so they get a prefetch step of their own.
- **Not done:** key data in the index slot, which helps only the quarter of touches whose key is live, and makes growth move eight times the bytes.
  One filter for a whole store, which would need rebuilding as it grows; each segment's costs about 30 ns a key.

`BenchmarkKey` now has 36 stores and takes turns on four threads. Its threads sleep between steps, so it is colder than a busy node.

## A hot key

One card at 50,000 events/s, with 10,000 others. Each reply carried the key's lists, the allowance ran out, and requests settled:
80% were `ok`, with a median of 24 ms. Lists now go once in a frame's section, with the scored copies in them so that they are the same
for every request. The coordinator adds them up once, and then takes each scored event's share into account; when that event has other copies it does the whole merge.

That moved the bottleneck to the generator, which fell 200 to 600 ms behind. The largest item there was the merge's hash set, whose 80-byte items lay scattered in a
sparse table. With the items side by side, and the checker's sample made smaller in the same run, the median was 1.05 ms. The p99 was 41 ms, of which 34 was the generator
running late, so the goal of 2 ms is not shown.

## The recompute

It cost 0.5 µs a copy in a first generation, and 1.0 to 1.4 later. The aim was 0.5. [recompute-speed.md](recompute-speed.md) has what followed.

- Shards that began together recomputed within the same 15 s. Turns now follow the golden ratio, which spreads any number of them.
- A `sync.Pool` lost the buffers between recomputes, so each run touched fresh pages. They are now off the heap, or kept.
- **Wrong guess:** that writing every new key through to the cache pays, since it saves a 3 µs read. That left out the page faults: at 120,000
  events/s, touching memory took 0.4 of a core. Most records have one event. Those now go in only while touching has lately been cheap.
  In 30 s at 70,000 events/s, on a disk:

  | | whole node | recompute | touching memory | reads | peak memory |
  | --- | --- | --- | --- | --- | --- |
  | every key | 70.9 s | 14.5 s | 6.9 s | 6.6 s | 4.9 GB |
  | one-off keys left out | 60.4 s | 10.4 s | 3.1 s | 8.4 s | 3.6 GB |

- Compaction is unchanged. With a recompute every 6 s it took 0.8 µs a key while every shard passed ten segments, most of it in the kernel's writes.

## Imports

Three million rows took a node 53 to 56 s of CPU before these changes, and 28 to 30 s after. The rate stayed at about 90,000 rows a second
with three quarters of the nodes' cores unused, on a contended machine, so the limit is now elsewhere. I didn't find where.

## Holds of the lock

Steps are sized for about 30 µs: 256 copies for the stream, 32 for a job that resolves, and a 256th of an index when it grows. That last grows with the
generation, to an estimated 100 µs at three million keys. I timed every hold in one run, but the cores were so contended that preemption hid the rest, so none of this is confirmed.

## Checks

Freed tables on the Go heap keep their contents, which would hide a use after free from every test. With fresh and freed tables filled with garbage
instead, the property tests passed 1,500 cases each and the simulator 60 seeds of each kind.

On tmpfs a read can't be tried without waiting, so each miss of the cache becomes a job there. Measure cold reads on a disk.
