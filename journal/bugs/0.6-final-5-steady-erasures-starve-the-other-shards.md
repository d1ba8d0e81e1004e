# While erasures keep coming, one shard's corrections keep the others waiting

**Open.** A lead from the test of the last fixes, which saw it in one of three runs with two shards and an erasure every 0.4 s. Values that an erasure concerned stayed flagged as `erasing`. None was wrong. The simulator shows it: in two minutes one shard recounted 61 times, and the other 7.

**Cause.** That of [final-4](0.6-final-4-steady-erasures-starve-the-sweep.md): the replica that has just given the node's lease back takes it again.

**Test.** `sim.KnownBugAmendmentsThatFollowEachOtherKeepAnotherShardWaiting`.
