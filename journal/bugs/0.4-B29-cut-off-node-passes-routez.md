# A cut-off node keeps its callers

**Found** in the list of known bugs, and now shown on real processes. **Open.** Its answers are flagged, not wrong.

**Cause.** `/routez` passes for a node without a majority, so that the last one running still gives stale values. A node that is cut off sees just what that one does if the other machines are lost: silence. So no rule in the node can be right for both.

**Weighed, and not built.** Failing the probe when the peers are silent, and passing it when their ports refuse, would trade this for no answers at all when two machines are lost.

**What works.** Only something that sees several nodes can tell. The proxy and the Go client [now leave such a node](0.4-relays-1-short-deadlines-never-leave-a-cut-off-zone.md), and so does a balancer that probes `/readyz` and falls back on all nodes.

**To try.** Under Helm, the sentinel sees every node, and could tell one that the others are ready. That needs it to have a credential.

**Test.** `server.KnownBugACutOffNodeKeepsItsCallers`.
