# After a few costly reads, an idle cluster refused a small burst

**Found by** the test of the fixes for overload. [Admitting rows by their time](0.4-costly-rows-stalled-a-shard.md) caused it, so no release has it.

**How it showed.** A merchant with 40 features of 10,080 buckets was read 300 times, one at a time. After an idle second came 6,000 cheap events, or 0.1 s of work. Of those, 15 to 67% were turned away as `overloaded`, in nine bursts of nine.

**Cause.** A worker's speed, in bytes a second, never aged. A read's row is tiny, so costly reads left a very low one, and the burst was judged by that.

**Fix.** A speed holds only for a worker that is kept busy. It lapses once the worker has had nothing to do for 5 ms in a span of 20 ms of work. Two new spans then give the next, so one stall still doesn't count.

| option | why not |
| --- | --- |
| Let a fast turn raise the speed at once | On few cores a whole burst is admitted or declined before any turn |
| Let a speed age by the clock | Costly reads that go on at a light rate would keep it fresh |
| One speed for reads and one for writes | Scored writes and an import's rows can be as costly |
| End a rest when the turn begins | We tried that first. It takes the wait for a core or for verdicts for rest, and the earlier fix's test failed |

**Cost.** The loop reads the clock once more for each command. After a rest, only their bytes bound the rows that come in the first two spans.
Cheap rows that come while costly ones keep a worker over four fifths busy are still judged by those.

With the fix, three bursts of three were stored whole. One node under 24 callers with costly batches stored about 60,000 events in 30 s, evenly, against 63,000 before.

**Test.** `counters.ABurstOnRestedWorkersIsNotJudgedByEarlierCostlyRows` took 82 frames of 300.
