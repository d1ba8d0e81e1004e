# An upgraded standby changed its calendar

**Found by** the test of backups, on real processes. No release had it.

**How it showed.** With a month in Vancouver, the standby counted 1186 and its source on 0.4 counted 1180.

**Cause.** A backup of 0.4 has only a feature file, which the standby read with its own newer zone rules.

**Fix.** For such a backup, a feature that differs in nothing else keeps the standby's calendar. A new standby, or a new feature, has only the newer rules to take. There is no cost.

**Test.** `backup.AStandbyKeepsItsZoneRulesWhileItFollowsTheLastRelease`.
