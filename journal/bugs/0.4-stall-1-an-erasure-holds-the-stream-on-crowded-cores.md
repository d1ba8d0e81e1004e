# On crowded cores, an erasure held the stream until writes were refused

**Found by** the check of clients' records. After a one-way cut during repeated applies, imports and erasures, a cluster on starved cores refused most writes. It still wasn't ready three minutes after the load had stopped.

**How it showed.** Beside busy loops, the node that had been cut off left one shard's stream at the same entry for about a minute. Its stacks were in `correctTail` and `batching.sift`. That shard then applied no more entries.
It did pass: the cluster was ready 45 s after the cut ended, and 0.4 after 100 s.

**Cause.** The stream waits while an erasure goes through the rows that no run has. Both jobs yielded their core after each write, which is often one row, and not after 100 µs. On crowded cores a yield can cost a millisecond.
A node that catches up has many such rows, and meets one erasure after another.

**Fix.** `host.InSteps` paces by bytes. Four more loops had the same mistake: two in an amendment, the search ahead of a long list, and the recount of an extreme.

One node shared a core with four busy loops, and had 6,000 single writes that no run had. Then one card was erased.

| | `erase` returned | the stream was level |
| --- | --- | --- |
| 0.4 | 2.2 s | 10.7 s |
| before the fix | 2.2 s | 10.7 s |
| with it | 2.3 s | 2.3 s |

**What is left.** Each backfill adds a copy of every id, and [those grow dearer](0.4-stall-2-events-that-are-loaded-again-grow-dearer.md). So repeated applies can still overload starved cores.

**Test.** `counters.JobsTakeNoStepForEachSmallWrite`. An erasure took 6,092 steps for small writes, and 104 for the same events in large ones.
