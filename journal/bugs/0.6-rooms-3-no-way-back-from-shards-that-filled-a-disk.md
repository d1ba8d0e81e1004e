# After more shards had taken a node into its reserve, going back was refused

**Found by** the test of the [checks for room](0.6-replacement-onto-too-small-a-disk.md), which had caused it. No release had it.

**How it showed.** After `shards 3`, one node of three had 250 MiB free. `shards 1` would have freed it, but was refused because that node "would have to take about 48 B".

**Cause.** The check refused any demand on a node in its reserve, and gave no credit for the retiring shards that the node would delete.

**Fix.** A node that is in its reserve already passes, if it would take less than its retiring shards hold, and still keep the 64 MiB that are left to the logs.

**What we didn't do.** A node that is outside its reserve gets no such credit. Retiring shards are deleted last, so the work could take all of a shard's nodes into their reserve, and stop its writes. A node that is there already has no writes to lose.

**Test.** `control.ANodeInItsReserveDoesNotHoldUpARetirementThatFreesIt` fails without the fix.
