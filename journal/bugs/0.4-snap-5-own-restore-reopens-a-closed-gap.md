# An own backup of 0.4 reopened a closed gap

**Found by** the test of the fixes for snapshots, on real processes. No release had it.

**How it showed.** A healthy cluster restored it, and a lengthened feature was `unavailable` for 12 days.

**Cause.** An own restore took all that a backup of 0.4 is assumed to lack.

**Fix.** If the backup's features reach as far as the cluster's, it takes only the lasting gaps and the present retention's.

**Cost.** Under 0.4, a window that was shortened and lengthened again since the snapshot can hide pruned events.

**Test.** `backup.AnOwnBackupOfTheLastReleaseReopensNoGap`.
