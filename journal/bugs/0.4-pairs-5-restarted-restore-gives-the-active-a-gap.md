# pairs-5: a restarted restore gave the active cluster its standby's gaps

**Found by** the test of pairs of regions, on real processes.

**How it showed.** On an aged pair, the active region's restore was restarted. A feature that was added then waited 7 days, though the log had its events.

**Cause.** The stored position was older than what the standby's backup had pruned, which counted as news.

**Fix.** As for [backup-1](0.4-backup-1-new-standby-flags-its-source.md).

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AnActiveClusterTakesNoGapFromWhatItsStandbyLetExpire` failed before the fix.
