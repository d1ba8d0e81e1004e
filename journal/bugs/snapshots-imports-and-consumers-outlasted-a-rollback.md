# An import or a consumer outlasted a return on snapshots

**Found by** looking for siblings of a restore that kept its position when its standby went back to snapshots. Release 0.5 has it too.

**How it showed.** A cluster went back under a running import, which stored one row of two and ended without an error. With `--resume`, an import skipped two rows that the cluster no longer had. A consumer went on past its lost events.

**Cause.** An import looked only for accepted risks, and a consumer only for a map that had gone back. A return on snapshots need change neither.

**Fix.** Both note when the cluster's last [break](../breaks.md) ended, asking every shard, since a shard serves before the map has its break. An import asks again at its end and fails if there is a later one, and its checkpoint is named after that time. A consumer goes back by itself. The metadata of each offset holds a trail: earlier offsets with the times by which they were acknowledged, thinned so that no gap is longer than it is old, and the end of the last break that the group has gone back for. Whoever takes over a partition goes back for any later break, and a running member joins again to do so. In a test of a month of commits the trail stays under 400 bytes, and a replay is at most twice as long as it needs to be.

| option | outcome |
| --- | --- |
| Go by the map's epochs | Not built. They also change when all processes are killed, which loses nothing, and not when only a data shard goes back |
| Go back by the records' timestamps | Not built. A timestamp doesn't say when a record was consumed, and a lagging group stores old ones |
| Have the consumer exit too | Built in `42287b84`, and taken out. It stopped every consumer at each power cut, after which counts lag and say `ok`. A supervisor that restarts it undoes the stop |
| The consumer logs the time from which to replay | Built first. It left the repair to an operator who reads logs, and a consumer that started after the break said nothing. We had guessed that a history of offsets would be too much to keep |
| **The import fails, and the consumer goes back along its trail** | Chosen |

**Cost.** A power cut looks the same. So it makes an import start over. An import also asks each shard twice. A consumer replays some records, and can't join its group while a shard is down.

**Left.** Nothing is noticed before `upgrade finish`. If compaction has deleted a record since the group first consumed it, a replay steps over it without a word.

**Tests.** `importer.AnImportThatOutlastsAReturnOnSnapshotsFails`, `importer.ACheckpointDoesNotOutliveAReturnOnSnapshots` and `kafka.AConsumerRestoresWhatTheClusterLostByGoingBack` failed before.
