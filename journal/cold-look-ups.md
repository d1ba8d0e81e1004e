# Making a cold look-up cheap

**Superseded** by [runs](runs.md) and [records](records.md).

Every key of every request asks the cold store. In a node's profile at 100,000 events/s that cost about 4 µs an event, where the whole event
may cost 8.7: a filter line for each of ten segments, a search for those three times over, the cache's lock line, set and value, and often a system call.
Figures are single runs on a shared machine, where times vary by half. The cache and filters that this replaced are in [cold-store.md](cold-store.md).

## Finding a key

| option | outcome |
| --- | --- |
| One table of fingerprints and segment numbers for a store | Not built. With room to grow and a quarter of the entries dead it came to 4.6 bytes a key, and every merge would renumber it |
| **One Bloom filter for a store, in front of smaller ones for each segment** | Chosen. It only ever gains bits, so all versions share it and merges don't touch it. Segments list 4 bytes a key, so it is rebuilt without their values |
| Mapped segments | Not built. Reading and checking a block took 0.5 to 0.8 µs from a map, against 1.0 to 2.1 by `preadv2`. But mapped pages count as resident, so within `--memory` they only replace the cache, and a fault under a shard's lock can be ruled out only by `mlock`, which needs privileges |
| Blocks of 400 bytes in place of 1,300 | Not built. It saved 0.1 to 0.7 µs a read, and triples the fences. Even 64 bytes took 1.0 to 1.6 µs |
| **A cache of one index line and a log of records** | Chosen. A store has its own, so there is no lock line for each key |

| `BenchmarkRead` and `BenchmarkWrite` | before | after |
| --- | --- | --- |
| never seen | 373 ns | 73 ns |
| cached | 482 ns | 180 to 330 ns |
| from the page cache | 3.8 µs | 2.3 to 2.9 µs |
| open | 24 ms | 0.8 ms |
| put with compaction: no cache, full, growing | 613, 740, 896 ns | 504, 484, 644 ns |
| write amplification; RAM a key | 2.85; 2.97 bytes | 2.59; 3.13 bytes |

The first row flatters a little: the benchmark used to take every key of a batch through the last step of prefetching, and with that the new store gave 231 ns.
The first build's puts were slower than the old ones (806, 885, 993 ns), through atomic writes when rebuilding the presence filter and a linear search among 16 sources in merges.
Write amplification still grows with the logarithm of the data. Allowing 16 segments in place of 10 only puts that off.

The old cache overwrote values in place, so during a recompute's commit the version that requests still read missed on exactly the busiest keys. A record now points to the one that it replaced.
The price is space: replaced records wait to be swept, and regular keys get about 60% of the log.

## What to keep

**Wrong guess:** that a short queue for newcomers, ghosts, and a use taken at each sweep would protect regular keys. In a model of one shard under a flood, none of the keys that were read once a
minute survived. Commits rewrite the hot keys every two seconds, which turned the queue over, and so aged everything, in well under a minute.

Uses now decay with misses and not with sweeps, and a newcomer is promoted only into free room. The model then kept 92% or more for seven minutes, if the keys were regulars before the flood. Those that first came
with it still never got in, because busier keys had filled the cache. It also adapts slowly: a wholly new set of regulars took over 25 rounds of reads. Real nodes kept 94% or more, where they had kept 45%, though that was a longer flood.

**Wrong again:** that caching keys with one event pays, now that it is an append. At 50,000 events/s for 43 s, with ample memory:

| | reads | puts | touching memory | misses | cache |
| --- | --- | --- | --- | --- | --- |
| cached as they are written | 0.82 s | 1.99 s | 3.39 s | 7,000 | 835 MB |
| **left out** | 2.17 s | 1.25 s | 1.54 s | 346,000 | 196 MB |

## Outside the page cache

With the views evicted twice a second, 49,000 events/s fell to 2,000, at 3.5 ms of CPU each. Every fetched key made every parked request ask again. One job a shard now fetches all waiting keys
side by side, and the recompute reads ahead once it has had to wait. The same run then stored 14,500, at 0.26 ms, and the limit is the disk: it gives about 50,000 random reads a second to all three nodes together.

## Compactions in turn

Nodes of 256 MiB sometimes refused events while the shared disk was busy. A node's shards reach 16 segments together, so their merges can queue ahead of the recomputes that free memory.
Letting one compact at a time gained nothing that could be measured: at 30,000 events/s the p99 was 14 and 22 ms with it, and 12 and 6 without. It wasn't kept, and the cause isn't established.

## Restarts

Opening read every filter. It now reads footers, and filters load in the background or as reads need them. Sections shrank from 524,288 entries to 65,280, so that one such load is short.

## What got worse

Found in review, with the package's tests. Worst RAM a key over 25 commits, by the size of the values: 3.5 bytes at 20, 3.9 at 200, 4.3 at 300 and 5.6 at 600.
The test used to hold values of 600 bytes to 4. The presence filter is new, and a block now ends at 4 KiB in place of 16, so long values have more fences.
After a flood, 89 to 94% of the keys that were read twice are cached, where the test used to demand 99%. Of those read three times, 100% are.
With 16 segments a stored key costs 1.04 reads, and the test allows 1.06 where it allowed 1.01: a segment's filter went from 16 bits a key to 11, to pay for the presence filter.
A key never seen costs under 0.004 reads, where the test allowed 0.012. The heap holds about 7% more than the store reports, where the test allowed 3%.
