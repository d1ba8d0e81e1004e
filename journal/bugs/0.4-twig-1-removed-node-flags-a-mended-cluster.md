# A removed node flags a mended cluster

**Found by** the test of the fixes for lost maps, which caused it.

**How it showed.** A node joined and was removed in a lost history. It restarted after the cluster had been mended, and all values went from `ok` to `stale`.

**Cause.** `WithJoinersOf` ignores the lost map's `LastNode`, so that id counts as never given.

**Open.** No fix has been tried. Next, take that as given, but for the joiners that were left out.

**Test.** `cluster.KnownBugANodeThatALostMapRemovedPassesForALostOne`.
