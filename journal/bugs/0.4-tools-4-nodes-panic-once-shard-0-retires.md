# Nodes panicked once shard 0 had retired

**Found by** the test of operators' tools, on real processes. It took plain use: grow from three nodes to six, and remove one of the first three.

**How it showed.** Any node without an agreed time died of a nil pointer: the removed one, one that joined, and after a restart of the cluster every node, at each try.

**Cause.** A node whose clock no majority confirms asked the nodes of shard 0 for the time, though that shard can retire. In 0.4 only an admin call came there, and its panic ended only that call.
[The fix for slow clocks](0.4-overload-1-slow-clock-node-still-stamps.md) made every starting node ask, outside any call. No test on real processes retired shard 0, and the simulator doesn't run that code.

**Fix.** It asks the first shard that the map has. No other code names a shard by a fixed number, and each other use of `Map.Shard` takes its id from the same map, or checks for nil.

**Test.** `admin.ANodeLearnsTheTimeAfterTheFirstShardHasRetired` panicked before.
