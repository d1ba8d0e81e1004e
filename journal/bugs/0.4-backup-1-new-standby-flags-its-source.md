# backup-1: a new standby made its source's feature unavailable

**Found by** the test of backups, on real processes.

**How it showed.** The source had a field that the reference features lack. Once the manual's four commands ran, its 30-day feature was `unavailable` for 30 days.

**Cause.** The standby's backup stopped being blank before it had the source's names. The source took its first pass over that backup for news, and each name that the standby lacked for a gap of its own.

**Fix.** A standby stays blank until it has its source's definitions. A cluster takes gaps from one that it takes turns with only if it follows it, or lacks its events.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AFirstRestoreMayBeKilledAtAnyStepAndFlagsNeitherRegion` failed before the fix.
