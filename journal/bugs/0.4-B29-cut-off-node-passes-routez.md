# A cut-off node keeps its callers

**Found** in the list of known bugs, and now shown on real processes. **Partly open.** Its answers are flagged, not wrong.

**Cause.** `/routez` passes for a node without a majority, so that the last one running still gives stale values. A node that is cut off sees just what that one does if the other machines are lost: silence. So no rule in the node can be right for both.

**Weighed, and not built.** Failing the probe when the peers are silent, and passing it when their ports refuse, would trade this for no answers at all when two machines are lost.

**What works.** Only something that sees several nodes can tell. The proxy and the Go client [now leave such a node](0.4-relays-1-short-deadlines-never-leave-a-cut-off-zone.md), and so does a balancer that probes `/readyz` and falls back on all nodes.

**Fixed for balancers of connections.** The node needn't know which it is, if it acts in a way that suits both. Once it has seen no majority of any of its shards for 2 s, it ends each HTTP/1.1 and gRPC connection at an age of 2 s, as it otherwise does after five minutes.
A caller that lands on a sound node stays there, so of three nodes about two thirds should leave in each round. We had no real balancer to measure that.

At first it always did so. Callers that deal out their own connections then tried the dead nodes: 340 calls got no answer, against 38. So it now does only within a minute of a probe of `/routez`.

**Cost.** The last node running takes a new connection from each caller every 2 s, with its TLS handshake. Each HTTP/1.1 reply reads one more flag.

**Left.** It still gets its share of new connections, and of a balancer that deals out single requests. Plain HTTP/2 connections and open gRPC streams stay, since some clients fail requests at a `GOAWAY`.
Under Helm, the sentinel sees every node, and could tell one that the others are ready. That needs it to have a credential.

**Tests.** `server.ACutOffNodeSendsItsCallersBackToTheirBalancer` failed before. `server.KnownBugACutOffNodePassesTheProbeForRouting` shows the rest.
