# While one node is down, failed writes fill another's nearly full disk

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of limits, in release 0.6.

**How it showed.** One node was dead, and another had 250 MiB free. Events were `unknown` instead of refused. After about a minute that disk was full, and no read was `ok`.

**Cause.** `TooFewStore` subtracts only the refusing peers that are alive and serving. It takes an absent peer for one that stores.

**Left to try.** Count the peers that are known to store, once any peer refuses.

**Test.** `sim.KnownBugFailedWritesFillANearlyFullDiskWhileANodeIsDown`, which is expected to fail.
