# K70: a dead caller's events made a shard refuse others' writes

**Found** in the list of known bugs, as a test that had been weakened. `f00e107` gave its nodes 128 MiB, since with 1 MiB its 15,000 events a second fill the stream whether a caller has died or not.
That is true, but it hid a fault at the rates just below.

**Cause.** A leader waits up to 250 ms for a frame's confirmation, and logged frames in the order of their arrival. So all waited behind a dead caller's, and a quarter of a second
of writes then reached the stream at once. That passed the stream's share of the memory, and the shard declined writes as `overloaded`.

**Fix.** The leader passes over the frames that wait for a confirmation. Nothing rests on the order of frames in the log, since each replica holds them in an order of its own.

Writes that weren't stored, in 0.6 s of simulated time on three shards:

| counters' memory, events a second | before, with a live caller | before, with a dead one | after, with a live one | after, with a dead one |
| --- | --- | --- | --- | --- |
| 16 MiB, 120,000 | 0 | 1,673 | 0 | 0 |
| 16 MiB, 80,000 | 0 | 88 | 0 | 0 |
| 1 MiB, 5,000 | 0 | 216 | 0 | 0 |
| 1 MiB, 7,000 | 0 | 145 | 0 | 9 |
| 1 MiB, 10,000 | 155 | 441 | 0 | 31 |

What is left with 1 MiB wasn't traced. An unlogged frame does keep the records that were touched after it from being evicted.

**Cost.** Each proposal looks through the frames from the oldest that waits, where it stopped at that one. This wasn't measured on real processes.

**Tests.** `sim.ADeadCallersEventHoldsUpNoOtherWrites` has nodes of 1 and 16 MiB again, and two of its four loads failed before. `ordering.NoOtherWriteWaitsForThatConfirmation` holds the rule itself.
