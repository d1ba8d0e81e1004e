# s2-erase-2: after a restore, a replay without a time brought an erased identifier back

**Found by** a tester of the fixes to erasure.

**How it showed.** 20 logins had only an email, which was erased. A later backup was restored into 4 shards, and the logins were sent again without `time`. The email read `ok` 16 or 17, and 0 on the source.

**Cause.** A recall asked only the shards of the replay's keys. A backup's row lacks the erased field, so it goes to its other keys' shards or, with none, to the shard of its id.

**Fix.** A recall asks the id's shard too.

**A trap.** A recall does without silent shards once any has answered. With only the shard added, its "never seen" ended the recall while the key's shard was paused, and the identifier returned in a cluster that was never restored. That answer now ends a recall only if it tells of a loss.

**A second step.** In a restored cluster, the first copy may be on one shard alone. If that was down or silent for 400 ms while the erased key's shard answered, the replay was still stored whole.
So the definitions kept the time of the last restore, and while the log reached back to it, a recall needed every shard that it asked.

**A third (s3-operator-2).** Within the hour a tester brought the identifier back with no fault and no restore: erase an email, change a feature's key from `[email, merchant]` to `[email]`, and replay. The email read `ok` 12 to 14 of 20.
The first copy was on the dropped key's shard, and the backfill gave the new key no row, as the field was gone. An imported event that is too old for a key isn't on that key's shard either.

Three exceptions showed that "the event's shards had its first copy" is no rule. **A recall now asks every shard, and needs them all** unless one tells of a loss. The id's shard, the time of the restore and the 400 ms are gone.

| option | why not |
| --- | --- |
| All shards only after a restore or a change of features | That is nearly every cluster, and leaves out plain imports |
| Have the backup or the backfill say where the erased key was | That is a trace of the key |

**Another bug on the way.** A replica sent nothing for a frame that is only to be scored and has no keys. Its coordinator took the nodes for silent, and so sent them only more such frames. They now get an empty reply.

**Cost.** For the log's retention after its erasure, each event with the identifier asks every shard. While any is down it is `refused`, and the others give it `stale` values. Before, it was `stored` or `unknown`, with `ok` values.

**Tests.** `sim.ARestoredEventThatLostItsOnlyKeyStaysErased`, `sim.ARestoredEventStaysErasedWhileItsOnlyShardIsAway` and `sim.AReplayStaysErasedAfterItsKeysHaveChanged` failed before. `sim.ARecallWaitsForAKeysShardThoughTheIDsHasAnswered` failed with the trap, and without the empty reply.
`sim.OneShardTellsOfAReplayButNotOfANewEventWhileTheOtherIsDown` replaces a test which demanded that one shard's "never seen" be enough. It now demands a refusal that stores nothing, and that the retry counts.

## What the tester of that found

| find | cause | fix |
| --- | --- | --- |
| s3-erase-1: erase an email, replay, erase the device, replay. The email read `ok` 26 to 48 of 500 | The first loss of any field ended the recall, and the first replay's shard knew only of the device's | It ends early only once every field at stake is lost. `sim.AShardThatTellsOfOneLossDoesNotEndARecallOfTwo` |
| s3-erase-3: with one shard paused, a busy erased identifier had a healthy shard's other events refused | A shard that had answered still counted as waited for | It no longer does. `sim.ARecallThatWaitsForOneShardTakesNoRoomAtAnother` |

With 128 shards, the tester's batches with an erased identifier took about 13 times as long as others. A tombstone that arrives during a recall doesn't restart it, which nobody has tried.
