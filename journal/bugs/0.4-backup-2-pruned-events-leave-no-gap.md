# backup-2: a backup pruned events that its source still counted

**Found by** the test of backups, on real processes.

**How it showed.** A 30-day feature was dropped and put back, with a backup in between. After a planned switch it read `ok` 3 for 23.

**Cause.** The backup prunes by event time at once, and the log by log time, later. A restore inferred the gap from its own retention, and nothing copied the events again.

**Fix.** The manifest records the latest event and round that it has pruned, and a restore notes that gap. When the retention reaches back to it, the logs are read again.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.PrunedEventsAreFlaggedUntilTheyHaveBeenCopiedAgain` failed before the fix.
