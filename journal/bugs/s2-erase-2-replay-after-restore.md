# s2-erase-2: after a restore, a replay without a time brought an erased identifier back

**Found by** a tester of the fixes to erasure. **Fixed** while the shards answer.

**How it showed.** 20 logins had only an email, which was erased. A later backup was restored into 4 shards, and the logins were sent again without `time`. The email read `ok` 16 or 17, and 0 on the source.

**Cause.** A recall asked only the shards of the replay's keys. A backup's row lacks the erased field, so it goes to its other keys' shards or, with none, to the shard of its id.

**Fix.** A recall asks the id's shard too.

**A trap.** A recall does without silent shards once any has answered. With only the shard added, its "never seen" ended the recall while the key's shard was paused, and the identifier returned in a cluster that was never restored. That answer now ends a recall only if it tells of a loss.

**Open.** In a restored cluster, the first copy may be on one shard alone. If that is down or silent for 400 ms while the erased key's shard answers, the replay is stored whole.
Waiting for it would stop new events of a returned identifier because of a shard that holds none of their keys. The backup can't say on which shard the erased key was without keeping a trace of it.

**Cost.** A write with an identifier that was erased asks up to one more shard, and waits up to 400 ms if that one is silent.

**Tests.** `sim.ARestoredEventThatLostItsOnlyKeyStaysErased` failed before, and `sim.ARecallWaitsForAKeysShardThoughTheIDsHasAnswered` failed with the trap. `sim.KnownBugARestoredEventReturnsWhileItsOnlyShardIsSilent` shows what is open.
