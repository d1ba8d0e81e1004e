# A removed node flags a mended cluster

**Found by** the test of the fixes for lost maps, which caused it.

**How it showed.** A node joined and was removed in a lost history. It restarted after the cluster had been mended, and all values went from `ok` to `stale`.

**Cause.** `WithJoinersOf` ignored the lost map's `LastNode`, so that id counted as never given.

**Fix.** An id stays skipped only if neither map gave it, or its node had to be left out.
If no map that knows of the removal was ever outbid, the node's call still flags the values. It may be the only sign of the loss.

**Tests.** `cluster.ANodeThatALostMapRemovedPassesForNoLostOne` failed before. `cluster.OnlyIDsThatNeitherMapAccountsForStaySkipped` has the rule.
