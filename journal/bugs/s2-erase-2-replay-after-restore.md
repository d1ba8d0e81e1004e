# s2-erase-2: after a restore, a replay without a time brought an erased identifier back

**Found by** a tester of the fixes to erasure.

**How it showed.** 20 logins had only an email, which was erased. A later backup was restored into 4 shards, and the logins were sent again without `time`. The email read `ok` 16 or 17, and 0 on the source.

**Cause.** A recall asked only the shards of the replay's keys. A backup's row lacks the erased field, so it goes to its other keys' shards or, with none, to the shard of its id.

**Fix.** A recall asks the id's shard too.

**A trap.** A recall does without silent shards once any has answered. With only the shard added, its "never seen" ended the recall while the key's shard was paused, and the identifier returned in a cluster that was never restored. That answer now ends a recall only if it tells of a loss.

**A second step.** In a restored cluster, the first copy may be on one shard alone. If that was down or silent for 400 ms while the erased key's shard answered, the replay was still stored whole.
The definitions now keep the time of the last restore. While the log reaches back to it, a recall that has heard of no loss needs every shard that it asked. An upgrade counts as a restore, since earlier releases noted none.

| option | why not |
| --- | --- |
| Only after backups that have tombstones | A part without its note lacks erased fields too, and a restored event that is older than a key's windows isn't on that key's shard |
| In every cluster | A shard that has none of an event's keys would stop it, where that shard can't have the only copy |
| Have the backup say where the erased key was | That is a trace of the key |

**Another bug on the way.** A replica sent nothing for a frame that is only to be scored and has no keys. Its coordinator took the nodes for silent, and so sent them only more such frames. They now get an empty reply.

**Cost.** A write with an identifier that was erased asks up to one more shard, and waits up to 400 ms if that one is silent.
For the log's retention after a restore or an upgrade, it is `refused` while one of the shards is away, and the others give it `stale` values. Before, it was `stored` or `unknown`, with `ok` values.

**Tests.** `sim.ARestoredEventThatLostItsOnlyKeyStaysErased` and `sim.ARestoredEventStaysErasedWhileItsOnlyShardIsAway` failed before. `sim.ARecallWaitsForAKeysShardThoughTheIDsHasAnswered` failed with the trap, and without the empty reply.
`sim.AnIdentifierThatComesBackNeedsItsIDsShardOnlyWhileRestoredEventsAreKept` holds the cost's bounds.
