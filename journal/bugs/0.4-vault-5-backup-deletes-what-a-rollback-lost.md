# The first backup after a rollback deleted what the cluster had lost

**Found by** the test of backups, on real processes. Release 0.4 has it too.

**How it showed.** The snapshot was from before a 7-day feature. One round deleted 4 of 7 files, and after the restore the feature read `ok` 16 for 31.

**Cause.** The round pruned by the snapshot's retention.

**Fix.** A round that reads the logs again keeps the former retention, until the rounds before it have expired. That covers an accepted risk which undoes a change of features too.

**Cost.** A member of the manifest, and the space that the backup had before.

**Test.** `backup.ABackupKeepsWhatASnapshotsFeaturesWouldLetGo`.
