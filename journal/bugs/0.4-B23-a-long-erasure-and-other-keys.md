# A long erasure delays other keys (partly open)

**Found by** [the measurements of erasures](../erasing-by-key.md#a-long-list-at-the-peak), in one run of two at 169,000 events a second. Three changes since then could explain it, and two later runs at that rate flagged nothing.

**It didn't show at a lower rate.** Three nodes (`--cores 2 --memory 512MiB`) and `velocity load --rate 15000` shared four cores. `erase --from` of 100,000 cards with `--wait` took 17 s. All 477,112 answers were `ok`, with a p99 of 9.5 ms.
We didn't check how many of those cards the load had used, and had no cores for the peak. So the flags at the peak stay a known issue.

**What is left.** An erasure that changes more records than an eighth of the memory can list has them reset together. Every request waits meanwhile, while the rows that the stream lacks are folded.
Correcting a part of the keys at a time would spare that, but a filter can't be split as a list can. We didn't attempt it, nor try a restart during an erasure.

Three ways to those flags [were fixed in 0.7](0.6-K37-a-long-list-flags-other-keys.md), though nothing proves that one of them was that run's.

**Test.** `counters.KnownBugAVeryLargeErasureHoldsUpNoOtherKey`.
