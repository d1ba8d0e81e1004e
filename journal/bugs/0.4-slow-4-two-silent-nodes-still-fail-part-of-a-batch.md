# Where answers were slow, silent nodes still failed part of a burst

**Found by** the test of [the fix for two silent nodes](0.4-promises-1-two-silent-nodes-of-five-fail-a-proxys-batch.md). On a crowded machine, up to 26 events of 100 were `unknown` in 5 runs of 13.

**Cause.** Calls left the silent nodes in rounds, as hedges won and were refunded. Slow answers leave time for too few. In the simulator one silent node is enough: with answers of 150 ms, 489 of 1,000 events failed.

**Fix.** A call is hedged outside the allowance once half of its time has gone without a word from its nodes, if the next node has answered another in full meanwhile. That doesn't hold within 2 s of a call being shed.

**Cost.** In [the scene of overload](0.4-relays-3-overload-stores-less-and-leaves-events-unknown.md) it adds 1.1 to 1.7 sends for each 100 calls, and without that exception up to 4.6.
Six runs with a counter built in stored 97 to 204 thousand events, and three of 0.4's client 152 to 221. That is too few to tell a cost from that scene's noise.

**Test.** `relay.ABurstGetsPastSilentNodesThoughAnswersAreSlow` failed before. The find's script passed 13 runs of 13.
