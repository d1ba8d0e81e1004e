# An offset without a trail hid a break

**Found by** the test of imports and consumers, on 0.6.

**How it showed.** A consumer of 0.5 stored ten records, which a return to snapshots then took. A consumer of 0.6 went on from its offset, and logged nothing. An offset that was set by hand did the same.

**Cause.** A new trail took all of the cluster's breaks for dealt with, even if the group had consumed records before it.

**Fix.** If the cluster has any break, such an offset gets the error, with the time of the first break. So does a topic that was made again, whose former records can't be replayed.
The consumer doesn't go back to the partition's start, since an operator may have set the offset to avoid just that.

**Cost.** Setting an offset by hand gives one needless error on a cluster that has ever had a break.

**Test.** `kafka.NoRecordIsSteppedOverWithoutAWord`.
