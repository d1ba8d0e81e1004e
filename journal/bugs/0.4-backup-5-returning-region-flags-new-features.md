# backup-5: a returning region flagged the active one's newer features

**Found by** the test of backups, on real processes.

**How it showed.** After a forced promotion, a feature of a new type was added and completed. It was `unavailable` for 30 days once the lost region's last event was restored.

**Cause.** A pass that loaded any event took each name that its source lacked as missing up to the backup's time.

**Fix.** Such gaps are cut at the end of the time for which the cluster relies on that source: its open gap, and no later than its promotion. Once an operator has closed that, it takes none.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AReturningRegionReopensNoGapOfTheActiveOne` failed before the fix.
