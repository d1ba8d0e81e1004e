# A proxy swapped features' values after a rollback

**Found** by the test of clients. All nodes went back to snapshots from before a `features apply`, and another file was applied. A proxy that had run throughout
first refused every event. It then gave `count` 500 for 3, as `ok`, and stored events with two fields swapped. The Go client has the same code.

**Cause.** Fields and values travel by their numbers, under a version of the definitions. The cluster issued the versions of its map and its definitions again,
and both ends compared only those numbers.

**Fix.** [Each logged map is stamped](../map-editions.md). A node tells a caller when its own map doesn't descend from the caller's. The caller then uses the link only if the node is merely
behind, with the same definitions. If no control seat has its map, it ends its calls in flight, flagged, and starts afresh.

**Siblings.** [Imports and restores](0.4-again-2-running-import-swaps-fields-after-a-rollback.md) had the same flaw.
A consumer exits instead of starting afresh, since records that it has committed may have gone with the rollback (`consume.AConsumerExitsIfTheClusterGoesBackPastItsMap`).

**Cost.** About 1.4 KB in the map, and an atomic load for each call. After a rollback a client is flagged for a second or two.
A node that lacks the definitions in use takes no new link from a client until it has them.

**Left.** Proxies and Go clients of 0.4 don't check, so restart those after a rollback. Two maps that release 0.4 made under one version can't be told apart.

**Test.** `growth.AProxyFollowsAClusterThatGoesBackAndIssuesItsVersionsAgain`. On 0.4 a running proxy never answers again, and one that was paused gives the maximum as `min`.
`cluster.AMapDescendsOnlyFromTheEditionsThatLedToIt` has the edges.
