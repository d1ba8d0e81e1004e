# After a plain partition, a node logs that disks went back (open)

**Found by** the test on many machines.

**How it showed.** The control shard's leader was cut off while the map changed on the other side. When the cut was mended, it warned that the control shard had resumed from older copies of its disks, and asked for `accept-loss`. No value was flagged or wrong. It showed in two runs of two, after one cut and after five. Release 0.5 has no such line.

**Cause.** The node hears of the newer map before its replica hears of the newer term. `Rollout.publishMap` then finds a map that isn't in its log, warns, and proposes a gap on all keys. Only its old term keeps that from being committed.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. `publishMap` could first commit an entry, as `requestChangeIfDue` does to rule out a replaced leader.

**Test.** `sim.KnownBugAReplacedLeaderLogsALossAfterAPartition`. It also requires that no loss is recorded. The same scene logs nothing if the map doesn't change.
