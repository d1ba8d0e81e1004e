# No round saw a rollback from a manifest of 0.4

**Found by** reading.

**How it showed.** The promoted region closed its gap without the last event.

**Cause.** Such a manifest has no signatures, so the check was skipped.

**Fix.** A log is another if it is shorter than the position, or if the 1,024 entries before that have an event later than any in the backup. Comparing with the round's time would have blamed slow rounds.

**Cost.** One short read. A log that has grown past the position with no such event still passes: `backup.KnownBugOldEventsHideARollbackFromABackupOfTheLastRelease`. Left to try: look for each id of the last part in the log.

**Test.** `backup.ABackupOfTheLastReleaseShowsARollback` and `backup.ABackupOfTheLastReleaseShowsNoRollbackOfASoundCluster`.
