# Above 16 nodes, a cut between two zones failed many of one zone's calls

**Found by** the test on many machines.

**How it showed.** Eighteen nodes in three zones took 2,000 events a second. Two zones were cut from each other, and the third reached both. One replica stayed aside, and 15 of 40 payments through its zone were `unknown` and `unavailable` (`timeout`), still after 32 s. Mending the cut ended that at once. It showed in 3 cuts of 11, and not with 15 nodes.

**Cause.** A needed replica stayed aside while it held any write that was older than 500 ms. Above 16 nodes an unconfirmed write waits just that long to be logged. Calls lacked the values that the third zone's replica leaves to this one, so they waited and stayed unconfirmed, which kept it aside.

**Fix.** Either of two changes breaks that circle.

- Only writes that came while the replica was behind keep it aside. A longer threshold would have moved the circle, and not removed it.
- The third zone's replica [takes the keys on for those callers](0.6-K34-left-keys-waited.md).

**Cost.** None beyond that of the second change.

**Test.** `sim.ACutBetweenTwoZonesFailsNoCallAfterASecond`, with 15 nodes and with 18, and a caller on each side.
