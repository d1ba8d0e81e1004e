# A region on snapshots never regained its own events

**Found by** the test of backups, on real processes. Release 0.4 has it too.

**How it showed.** A lost region returned on snapshots, became the standby, and after a planned switch said `ok` 1 for 21.

**Cause.** A restore of the other's backup skipped all events of the cluster's own life.

**Fix.** A cluster that finds itself replaced [restores its own events](../regions-on-snapshots.md) from the last time at which its disks heard of the standby.

**Cost.** After every forced promotion, the old region logs about two minutes of events again.

**Test.** `backup.ARegionThatReturnsOnSnapshotsRegainsItsOwnEvents`.
