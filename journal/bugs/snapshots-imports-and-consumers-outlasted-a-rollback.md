# An import or a consumer outlasted a return on snapshots

**Found by** looking for siblings of a restore that kept its position when its standby went back to snapshots. Release 0.5 has it too.

**How it showed.** A cluster went back under a running import, which stored one row of two and ended without an error. With `--resume`, an import skipped two rows that the cluster no longer had. A consumer went on past its lost events.

**Cause.** An import looked only for accepted risks, and a consumer only for a map that had gone back. A return on snapshots need change neither.

**Fix.** Both note when the cluster's last [break](../breaks.md) ended, asking every shard, since a shard serves before the map has its break. An import asks again at its end and fails if there is a later one, and its checkpoint is named after that time. A consumer watches the map, and logs the time from which to replay.

| option | outcome |
| --- | --- |
| Go by the map's epochs | Not built. They also change when all processes are killed, which loses nothing, and not when only a data shard goes back |
| Have the consumer go back by itself | Not built. A record's timestamp doesn't say when it was consumed, so the group would have to keep a history of its offsets |
| Have the consumer exit too | Built in `42287b84`, and taken out. It stopped every consumer at each power cut, after which counts lag and say `ok`. A supervisor that restarts it undoes the stop |
| **The import fails, and the consumer names the time** | Chosen |

**Cost.** A power cut looks the same. So it makes an import start over. An import also asks each shard twice.

**Left.** A consumer that starts after the break can't tell, and nothing is noticed before `upgrade finish`. Keeping the last break in the group's note would end the former.

**Tests.** `importer.AnImportThatOutlastsAReturnOnSnapshotsFails`, `importer.ACheckpointDoesNotOutliveAReturnOnSnapshots` and `kafka.AConsumerReportsThatTheClusterMayHaveGoneBackAndGoesOn` failed before.
