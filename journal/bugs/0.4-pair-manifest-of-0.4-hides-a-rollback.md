# No round saw a rollback from a manifest of 0.4

**Found by** reading.

**How it showed.** The promoted region closed its gap without the last event.

**Cause.** Such a manifest has no signatures, so the check was skipped.

**Fix.** A log is another if it is shorter than the position, or if the 1,024 entries before that have an event later than any in the backup. Comparing with the round's time would have blamed slow rounds.

That missed a log which had grown past the position with old events: `ok` 21 for 26 on real processes. So the last event of the last round must also be in the logs, and not as a restored copy. That holds too for a round that nodes of 0.4 served.

**Cost.** A backup that starts from such a manifest reads its last round, and the logs back to that event. After a rollback it reads them whole.
It can't tell if a shard has retired since, if the event may have expired, or if that was sent again with the same id and time.

**Test.** `backup.ABackupOfTheLastReleaseShowsARollback`, `backup.OldEventsHideNoRollbackFromABackupWithoutSignatures` and `backup.ABackupOfTheLastReleaseShowsNoRollbackOfASoundCluster`.
