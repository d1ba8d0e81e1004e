# Each new map stopped a node's answers for half a second

**Found by** the test of growth. With a map of 400 KB and 200 busy Go clients, each erasure left an HTTP caller without an `ok` answer for 460 to 1,500 ms.

**Cause.** The node's loop encoded the map again for each connection, and for each peer.

**Fix.** A `wire.MapEncoder` keeps the encoding, for coordinators, relays and peers alike. That wasn't enough: the loop still copied 80 MB into its sockets. So a map of 16 KiB or more is also compressed, once, for the callers that say in their hello that they speak cluster version 4.

| build | longest time without an `ok` answer, after each of three erasures |
| --- | --- |
| before | 1,277, 696 and 930 ms |
| encoded once | 213, 208 and 138 ms; in a second run 226, 274 and 231 |
| and compressed | 56, 42 and 100 ms; in a second run 74, 67 and 81 |

Without an erasure it was 22 to 33 ms, on a crowded machine.

**What is left.** Each coordinator decodes a copy from every node, which takes about 20 ms at that size. A map that repeats little gains less from compression, and callers of 0.6 get it whole. Sending only what has changed would cure the first two, but needs the caller's former map on the node.

**Tests.** `node.ANewMapIsEncodedOnceForAllConnections` and `wire.OnlyALargeMapIsPackedAndOnlyForACallerThatUnpacks`.
