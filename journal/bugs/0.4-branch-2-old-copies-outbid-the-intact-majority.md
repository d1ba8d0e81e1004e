# Old copies cast out the nodes that had the events

**Found by** the test of [passing over lost maps](0.4-fork-3-lost-map-retires-a-live-shard.md). A count stayed `ok` 2 for 10, and two intact nodes were told to empty their folders. Release 0.4 kept them.

**Cause.** They had joined after the snapshots, and the map that outbid theirs lacked them.

**Fix.** That map now takes the lost one's later nodes, which then hand their logs back. On five real nodes the count was `stale`, and 10 after `accept-loss`.
We weighed letting the intact majority's map stand. That would undo changes confirmed since, and not help a single node.

**Cost.** A node of the lost map that no longer exists must be removed again.

**Left,** from reading. A node whose id, name or address has been given again stays out. Values are flagged if its map was passed over.

**Test.** `sim.NodesThatJoinedUnderALostMapHandTheirEventsBack` failed before.
