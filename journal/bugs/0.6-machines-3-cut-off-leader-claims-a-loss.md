# After a plain partition, a node logged that disks had gone back

**Found by** the test on many machines.

**How it showed.** The control shard's leader was cut off while the map changed on the other side. When the cut was mended, it warned that the control shard had resumed from older copies of its disks, and asked for `accept-loss`. No value was flagged or wrong. It showed in two runs of two, after one cut and after five. Release 0.5 has no such line.

**Cause.** The node hears of the newer map before its replica hears of the newer term. `Rollout.publishMap` then finds a map that isn't in its log, warns, and proposes a gap on all keys. Only its old term keeps that from being committed.

**Fix.** A leader whose node has a map that its log lacks first commits an empty entry. A replaced leader can't, and learns of its successor instead. Data shards did that already, and both now share the code.

**Cost.** A real loss is recorded one commit later.

**Test.** `sim.AReplacedLeaderClaimsNoLossAfterAPartition`.
