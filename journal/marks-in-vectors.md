# Seeking identifiers among the tombstones, sixteen at a time

**Problem.** A tombstone keeps only an identifier's *mark*, a second keyed hash. So a replica works out five SipHashes for each event, and asks a filter ten times, to learn that nothing is erased.
It does so on the request path and in its turns to recompute, and it works out the marks again for the index when it packs the log.
An earlier profile of the deep state gave the search 0.33 µs an event on the request path, and 0.24 in the recompute.

## Options

| option | outcome |
| --- | --- |
| The coordinator says in each frame that it is clear of the first so many tombstones | Not built. A switch that imitated it saved those 0.33 µs. But replicas would count by a caller's word, the frame would change, and the recompute and packing would gain nothing |
| **Hash sixteen identifiers at once, with AVX-512** | Chosen. No format or protocol changes, and every user of many marks gains. Other CPUs use the library as before |
| The same for AVX2 and for ARM | Not built. Neither has a vector rotate, and there was no ARM machine to test on |

Messages of 12 bytes all take the same twelve rounds, so each fits one lane. `platform/siphashes` has about 70 lines of assembly, and its test compares every lane with the library.

## Measured

All of this is from a crowded machine, where cache misses are dear and a figure varies by half. It wasn't timed on a quiet one.

| | before | vectors | and the filter's loads in a loop of their own |
| --- | --- | --- | --- |
| sixteen hashes, ns | 636 | 58 | |
| `BenchmarkRowsAgainstTombstones`, ns a row, in three runs: 40,000 tombstones | 262 to 317 | 123 to 159 | 134 to 186 |
| with 400,000 | 204 to 709 | 250 to 439 | 116 to 310 |
| with 4 million | 542 to 793 | 469 to 646 | 291 to 472 |
| a real node at 29,000 events/s with 40,000 tombstones, µs an event in its profile: the search | 0.79, 0.84 | 0.51, 0.62 | 0.50 |
| there, packing's marks | 0.13 | 0.04, 0.05 | 0.03 |

`BenchmarkSegment` showed no gain in packing through the noise. Its sweep of a segment, which works out the marks of every block that it takes over, went from 446 to 551 ns an event down to 324 to 384.

**Wrong guess:** that the hashes were most of the search. On the real node they were about a third, and what is left is mostly the filter's cache misses.
The coordinator's word would still remove that rest from the request path. It is worth building only if a quiet machine shows more than about 0.2 µs there.

## What is left in the background work

A profile of 150 s of the same node, with [turns](recomputing-in-turn.md) and vectors, had 130 s of samples.

| job | s | its largest parts |
| --- | --- | --- |
| the stream | 13.0 | dealing items into ranges 1.6, judging retries 2.0, summing keys 1.6, writing the run 1.1, sorting 0.9, decoding rows 0.9 |
| packing | 6.8 | making columns 2.7, unpacking them again as a check 2.1 |
| the recompute | 6.8 | as in the stream |
| merges | 4.4 | adding records 1.5, writing 1.1 |

No function of the stream has over a tenth of it by itself, so tuning would gain about 0.1 µs at a time. The next large step is for one replica to fold each step and send the run to the others.
The cuts have made that possible. It was estimated at 0.9 µs, and isn't built.
