# Older copies still cast out intact nodes

**Found by** the test of the fixes for lost maps.

**How it showed.** Nodes ran on snapshots for ten erasures. Two intact nodes, which had joined after the snapshots and held the seats, were then refused. Values were flagged, and counted 2 of 10 after `accept-loss`.

**Cause.** Joiners are kept only if their map has the higher version.

**Open.** No fix has been tried. Next, let a member whose id was never given send its map, whatever the version.

**Test.** `server.KnownBugANodeWhoseJoinWasLostCannotHandItsEventsBack` shows that refusal.
