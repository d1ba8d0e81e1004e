# A pool recovered from an abandoned map only if its owner saw to it

**Found by** the test of [the fix for rollbacks](0.4-clients-5-proxy-swaps-values-after-a-rollback.md), where the consumer stalled for good. The fault test's busy client had the same hole.

**Cause.** Every pool refused links to nodes that lacked its map, but only the Go client had the code to start afresh.

**Fix.** The pool starts its own successor, and a client over any pool follows that. The consumer asks to be told instead, and exits as before.

**Cost.** None. **Test.** `pool.APoolWithAMapThatItsClusterLacksReplacesItself`.
