# The p99 at the peak, and large clusters, miss their targets (open)

**Found** in the list of known bugs, from the timing of 0.6.

| what was listed | this release's work |
| --- | --- |
| The p99 at the peak was 2.42 ms over three minutes, where the target is 2 | [Where the time goes](../where-the-time-goes.md), and [the same at full size](../time-at-full-size.md). Three nodes keep it only on a calm host |
| 102 nodes served 1.8 times what 30 did | [Past capacity on many machines](../past-capacity-on-many-machines.md) |

**Test.** Only the benchmark, and its steps for separate machines.
