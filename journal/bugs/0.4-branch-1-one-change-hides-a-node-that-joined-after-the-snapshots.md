# One change of the map hid a node that had joined after the snapshots

**Found by** the test of [passing over lost maps](0.4-fork-3-lost-map-retires-a-live-shard.md), which caused it. A count stayed `ok` 2 for 10.

**Cause.** Outbidding a lost map skips node ids. [The node's id](0.4-fork-4-node-that-joined-after-the-snapshots.md) then passed for a removed one's.

**Fix.** The map lists the ids that it skipped without an accepted risk. A node that passes over a lost map also looks for strangers in it, which finds an id that was given again.
We weighed going by the names of removed nodes, but the map keeps only the last of those.

**Cost.** Two numbers in the map for each such resume.

**Tests.** `sim.OutbiddingALostMapKeepsItsNodesApartFromRemovedOnes` and `sim.ALostMapShowsAJoinWhoseIDHasBeenGivenAgain` failed before.
