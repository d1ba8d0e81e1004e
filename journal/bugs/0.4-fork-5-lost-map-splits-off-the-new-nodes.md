# A lost map split off the nodes that held the seats

**Found by** the test of [named resumes](../two-histories.md). Release 0.4 has it too.

**How it showed.** After a resume from snapshots, all seats moved to new nodes. A drained node returned on its newer disk, and the other drained ones took its map, which lacked the new nodes.

**Cause.** That of [the retired shard](0.4-fork-3-lost-map-retires-a-live-shard.md). Its first fix let a map stand if that had the control shard elsewhere, so that old copies would yield to present seats.

**Fix.** Such a map stands only if it knows the nodes that have the control seats. A node without one passes a lost map on to its relay.

**Test.** `sim.ALostMapDoesNotSplitOffTheNodesThatJoinedSince` failed before.
