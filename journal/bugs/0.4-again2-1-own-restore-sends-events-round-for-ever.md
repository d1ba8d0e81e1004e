# Events from a local backup went round a pair for ever

**Found by** the second test of the fixes for snapshots, on real processes. No release had it.

**How it showed.** A cluster went back to a snapshot, and restored a backup that its standby doesn't follow. The standby's backup soon had 7,001 copies of 200 events. Counts stayed right.

**Cause.** The standby never gets a position for that backup. The source used to end the trip, but [after a rollback](0.4-snap-1-demoted-region-never-regains-its-events.md) it loads its own events too.

**Fix and cost.** [A backup brings a restored event once](../circling-events.md).

**Test.** `backup.EventsFromALocalBackupStopTravelling`.
