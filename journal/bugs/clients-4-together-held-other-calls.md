# clients-4: one goroutine's `Together` held every other call

**Found by** an earlier tester. A call with a deadline of 50 ms took 2.9 s beside a slow `Together`, and hung after one that had panicked.

**Cause.** The hold belongs to the whole pool. A held call set no timer, and the hold was released without a `defer`.

**Fix.** The first held call sets the queue's timer to half a millisecond, and the release is deferred. A hold for each goroutine would need a new signature, since a start doesn't know which `Together` it is in.

**Cost.** One more setting of the timer for each round of HTTP requests. Its effect on throughput wasn't measured.

**Test.** `pool.TogetherHoldsUpNoOtherCall`. The script's two calls now take 3 ms and 1 ms.
