# A region on snapshots still lacked its own events

**Found by** the test of the fixes for snapshots, on real processes.

**How it showed.** It said `ok` 1 for 21 after a switch: if it was demoted by hand, was a standby in its snapshots, or read an old word of its standby first.

**Cause.** [The first fix](../regions-on-snapshots.md) dates the disks only when an active cluster yields.

**Fix.** The backup that finds a rollback rewinds its cluster's positions, so that it loads all of the other's backup, its own events too. Positions that were reached from before a rewind are refused.

**Cost.** After a rollback the log gets all events again, and a standby is `unavailable` meanwhile.

**Test.** `backup.AStandbyOnSnapshotsRegainsTheEventsOfItsLastTerm`.
