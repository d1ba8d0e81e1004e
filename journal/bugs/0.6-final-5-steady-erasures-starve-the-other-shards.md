# While erasures kept coming, one shard's corrections kept the others waiting

A lead from the test of the last fixes, which saw it in one of three runs with two shards and an erasure every 0.4 s. Values that an erasure concerned stayed flagged as `erasing`. None was wrong. The simulator showed it: in two minutes one shard recounted 61 times, and the other 7.

**Cause and fix.** Those of [final-4](0.6-final-4-steady-erasures-starve-the-sweep.md): the replica that had just given the node's lease back took it again.

**Test.** `sim.AmendmentsThatFollowEachOtherLeaveAnotherShardItsTurn`.
