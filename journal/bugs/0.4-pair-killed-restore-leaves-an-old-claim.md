# A killed restore left a standby its claim to an earlier term

**Found by** seed 29 of the pair of regions with snapshots. It wasn't tried on real processes.

**How it showed.** A demoted cluster began to restore a region that had been promoted without a mark. The restore was killed, and `promote` claimed the cluster's own final backup, as if nothing were lacking.

**Cause.** A standby took a later term only as a restore ended.

**Fix.** One that could claim a backup takes it as the restore begins.

**Test.** `backup.AStandbyThatHasBegunToRestoreALaterTermClaimsNoEarlierOne`.
