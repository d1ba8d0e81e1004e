# backup-6: a standby left out the events of a dropped type

**Found by** the test of backups, on real processes.

**How it showed.** The only `login` feature was dropped before a standby was set up, and another was added later. After a switch it read `ok` 1 for 11.

**Cause.** Definitions travelled as a feature file, which names only the types that some feature takes.

**Fix.** The manifest has the stored definitions. For a backup of 0.4 the types come from its note. A standby that declares a type which no feature names loads the backup again.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AStandbyHasTheEventsOfATypeThatNoFeatureTakes` failed before the fix.
