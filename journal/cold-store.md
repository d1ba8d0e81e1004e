# The cold store: hashed segments, not Pebble

**Superseded** by [runs](runs.md).

Most keys live on disk. Half of all reads are for keys never seen, a cold key may cost 4 bytes of RAM, and every byte
written competes with the write-ahead log's syncs. All figures are from a 32-core AMD EPYC virtual machine that other
programs were using too. Differences under about a half are noise.

The choice of segments stands. The cache, the filters and the merge rules below have since [changed](cold-look-ups.md).

## Pebble against segments

Commit `da0d564` has both, in `internal/disk/coldstore/pebblestore`, with the `compare` command beside it. Commit `09720b6`
removed Pebble. To repeat, at `da0d564`:

    GOMAXPROCS=4 go run ./internal/disk/coldstore/compare -engine pebble-4096-4 -keys 5000000

Each commit has 50,000 new keys and 50,000 draws from Zipf 0.8, with 40-byte values. Pebble got its best case: whole tables
ingested, no log, no compression, 16-bit filters, and no sweep for expiry. Both had 10 bytes a key and 16 MiB for filters,
indexes and cache, or 1 GiB for "all cached". Reads are means, without prefetching. Pebble A has 4 KiB blocks and a level 0
threshold of 4; B has 1 KiB and 16. The machine's load average was about 2 for Pebble and 25 for the segments.

| | segments, 0.5 M keys | Pebble A | Pebble B | segments, 5 M keys | Pebble A | Pebble B |
| --- | --- | --- | --- | --- | --- | --- |
| get, all cached (µs) | 0.17 | 3.7 | 3.7 | 0.61 | 6.4 | 8.0 |
| get, never seen (µs) | 0.05 | 6.4 | 6.8 | 0.25 | 11 | 14 |
| get, uniform, page cache warm (µs) | 1.3 | 7.2 | 7.3 | 3.2 | 12 | 13 |
| get, page cache dropped (µs) | 28 to 101 | 47 | 67 | 82 to 145 | 86 | 91 |
| CPU a put, with compaction (µs) | 0.59 | 3.2 | 2.2 | 0.71 | 9.3 | 5.8 |
| write amplification | 1.9 | 3.1 | 2.0 | 2.8 | 9.1 | 4.6 |
| filter and index bytes a key | 2.7 | 2.3 | 2.8 | 3.1 | 2.4 | 2.9 |
| disk bytes a key | 63 | 66 | 70 | 73 | 67 | 72 |
| get while compacting, p99 (µs) | 4.2 | 55 | 74 | 2.4 | 77 | 99 |
| the same, p99.9 (µs) | 12 | 158 | 165 | 7.9 | 184 | 210 |

Segments won where it matters. Pebble is a little smaller in RAM and on disk at the larger size, and a read that reaches the
disk costs the same in both. The tail rows flatter the segments: the same 500,000 keys are read over and over, and a cache of
values holds them where a cache of blocks can't. Compare them with the page cache row too. Pebble also has no read that refuses
to wait, no hook to drop expired values, and goroutines that the simulator can't drive.

## Which segments to merge

A model with commits of about equal size and no overwrites gave bytes written for each byte put, and the mean number of segments:

| Policy | 100 commits | 1,000 | 5,000 |
| --- | --- | --- | --- |
| over 8 segments, merge the evenest run | 2.8, 5.3 | 5.3, 6.1 | 6.9, 6.5 |
| **over 10** | 2.5, 6.5 | 4.2, 7.4 | 6.2, 7.8 |
| over 12 | 2.7, 7.3 | 3.7, 8.7 | 5.5, 9.1 |
| merge any run that triples its largest | 3.6, 4.2 | 5.2, 6.2 | 6.8, 7.6 |
| the same, fourfold | 2.8, 5.4 | 4.5, 7.4 | 5.3, 9.3 |

The families are close. A cap on the count also caps the filters to probe; the fourfold rule reached 18 segments.

Tiers alone don't bound RAM, because a key has an entry in every segment that wrote it. So a sample of each segment estimates
the dead share, and past a limit everything is merged. My first settings (35%, 1 KiB blocks) measured 3.98 bytes a key, with no
room for sampling error. Going to 30% and 1,280-byte blocks raised write amplification from 2.4 to 2.8.

## Writing beside a log

A loop of 4 KiB overwrites and syncs ran beside eight commits of 30 MB. Its p99.9 was 1.1 to 2.6 ms alone, 0.9 to 2.6 ms beside
flushed pieces, and 9 to 15 ms when each file was left to one final sync. Pieces of 32 KiB, 128 KiB and 1 MiB couldn't be told
apart in the noise. The commits took twice as long with 32 KiB as with 128 KiB, so it is 128.

## The cache

A key that is read is usually rewritten by the next recompute, so a cache that a commit invalidates would be nearly useless.
Writers therefore write through. That also makes compaction invisible to the cache, which a cache of blocks can't be.

I considered holding whole young segments in RAM, and didn't build it. Keeping written values while the cache has room saves the
same reads with one mechanism, holds no shadowed copies, and needs no checksum on a hit. It costs 170 ns a put when the cache
is full and 470 ns while it grows.

## Where a read's time goes

A key never seen first took 480 to 600 ns with ten segments.

| Tried | Result |
| --- | --- |
| One search for all filters, one prefetch call a key, half a line tested first | 320 to 380 ns. Kept |
| Transparent huge pages for the heap (confirmed in `smaps_rollup`) | No gain, although I had blamed the guest's page tables |
| Prefetching 16 keys in one call | Within noise. Dropped |
| Not prefetching the cache's table | 180 ns. Kept |

One line of a 1 GiB table costs about 270 ns here, prefetched or not. Leaving it out saves that on each absent key and adds about
200 ns to each hit. At half and half the two nearly tie (460 against 500 ns). Callers also prefetch keys that they turn out to
hold in RAM, which decided it. Asking the filters before the cache keeps absent keys away from its locks as well.

## Tests

The model test passed at its first run, so I checked that it can fail. Seven faults were put in one at a time: each of the three
syncs left out, each of the three guards of the cache, and the rule that keeps an expired value above an older one. The model test
found the first six, and a dedicated test the last. Forty seconds of fuzzing the decoders found nothing.
