# backup-3: after a rollback, the backup skipped new events

**Found by** the test of backups, on real processes.

**How it showed.** All nodes went back to a snapshot and took 10 events. The backup added none, and a switch gave `ok` 0. A restore of the cluster's own backup loaded none of the 100 that it had lost.

**Cause.** A position was a bare index, and a restore took a cluster to have every event of its own life.

**Fix.** A position has the signature of its entry, and the manifest has the map's version. If either doesn't fit, the logs are read from the start, and the earlier rounds are marked as ones that the cluster may lack. A restore of its own backup makes the same check. It needs nodes of this release.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.ABackupGoesOnWholeAfterItsClusterWentBackToASnapshot` failed before the fix.
