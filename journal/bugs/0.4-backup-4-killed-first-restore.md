# backup-4: a killed first restore left gaps for whole windows

**Found by** the test of backups, on real processes.

**How it showed.** The first restore was killed just after the standby had announced its source's features. After a switch they were `unavailable` for 30 days.

**Cause.** Declaring the names opened gaps, which only the same process closed, after the backfill.

**Fix.** A blank standby adopts the definitions in one change of the map, with no gap and no backfill.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AFirstRestoreMayBeKilledAtAnyStepAndFlagsNeitherRegion` failed before the fix.
