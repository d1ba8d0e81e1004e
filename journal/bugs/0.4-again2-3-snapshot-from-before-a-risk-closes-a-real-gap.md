# Snapshots from before an accepted risk closed a real gap

**Found by** the second test of the fixes for snapshots, on real processes.

**How it showed.** The promoted region said `ok` 21 for 26.

**Cause.** A round took any change of the risks for a new one.

**Fix.** They only rise, so a fall is a rollback.

**Cost.** None.

**Test.** `backup.SnapshotsFromBeforeAnAcceptedRiskCloseNoGap`.
