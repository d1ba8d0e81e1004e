# Older copies still cast out intact nodes

**Found by** the test of the fixes for lost maps.

**How it showed.** Nodes ran on snapshots for ten erasures. Two intact nodes, which had joined after the snapshots and held the seats, were then refused. Values were flagged, and counted 2 of 10 after `accept-loss`.

**Cause.** Joiners were kept only if their map had the higher version.

**Fix.** A caller whose id was never given gets the map in its welcome, and may send its own. If its control shard runs, that outbids. Otherwise the other does, and takes the caller back.
On real nodes the count ended at 11 of 11 in each of 13 runs, against 3 before. Two more runs ended before `accept-risk` was tried.

**Cost.** The returning disks can make the snapshots count as lost. In five of the 13, shards then waited for `accept-risk`.

**Tests.** `sim.LostJoinersHandTheirEventsBackThoughTheirMapIsBehind` failed before. `server.ANodeWhoseJoinWasLostIsTakenBackUnlessItsNameIsInUse` has the handshake's rule.
