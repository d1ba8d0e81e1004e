# While erasures keep coming, one shard's corrections keep the others waiting

**Open.** Found by the test of the last fixes, with two shards, 1.5 million events and an erasure every 0.4 s. Values that an erasure concerns stay flagged as `erasing` on the other shard until the erasures stop. None is wrong.

**Cause.** That of [final-4](0.6-final-4-steady-erasures-starve-the-sweep.md): the replica that has just given the node's lease back takes it again.

**Test.** `sim.KnownBugAmendmentsThatFollowEachOtherKeepAnotherShardWaiting`.
