# `velocity shards` exited 0 without adding a shard

**Found by** the test of reshardings, on real processes.

**How it showed.** With one node of three down, `velocity shards 4` said "The cluster has 1 shard." and exited 0. `status` showed nothing pending, and keys moved once the node was back.

**Cause.** The status took as its aim the shards that could be seated at that moment, and showed no resharding if those were the present ones. The command waits until none is shown.

**Fix.** A fixed number is the aim, whatever can be seated, and the status says that it waits for nodes. Comparing the numbers in the command alone would have left `status` silent. With `auto` the aim still follows the nodes that are up. It costs nothing.

**Test.** `admin.ShardsThatCannotBeSeatedYetAreShownAsWaiting`.
