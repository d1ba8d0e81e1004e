# After an erasure, a copy missed the earlier ones that an amendment had listed afresh

**Found by** the counters' property test, at seed 919845, once in about 16,000 seeds. Release 0.5 has it too.

**How it showed.** An audit found two resident buckets one too high. Reads agreed with the oracle, so it looked like a false alarm.
The buckets were a distinct member's, whose count of events no read shows. The same cause makes a `count` too high, with `ok`.

**Cause.** An id with more than four differing copies is listed by key. When that key is erased, the amendment takes those lists out of the old tiers, and lists the copies that are dated after the erasure in a new tier, behind the exact ones.
The request path asked only the tiers up to the last row that had left its RAM, since it has the later rows itself. So until more rows left, about 15 s under traffic, it didn't ask the new tier. One more copy of the id then counted again.
The runs were right, as a fold asks every tier. The resident record stayed wrong until it was evicted or audited.

**Fix.** After an amendment the request path asks all the tiers that are published by then. Finding a row both there and in RAM changes nothing, and merged tiers have always had that effect.

**A wrong guess.** The sample's key matched no device, so we suspected a record under a former hash. It was a member's key, which an audit's sample doesn't say. Printing each change to that record showed one id counted twice.

**Test.** `counters.ACopyFindsOneThatAnAmendmentHasListedAfresh` read a count of 2 for 1 before.
