# After a rollback, an own backup of 0.4 restored nothing

**Found by** the test of backups, on real processes.

**How it showed.** `restore` loaded 0 events and exited 0. A count was `ok` 1 for 21.

**Cause.** A manifest of 0.4 has no signatures of the logs. The restore took their absence for a match, once the new log was as long as the old.

**Fix.** Without them, it takes every round for lost. A following restore does so only in its first pass, since what it loads is backed up again.

**Cost.** Such a restore loads the whole backup even if nothing was lost.

**Test.** `backup.AnOwnBackupOfTheLastReleaseBringsBackWhatARollbackLost`.
