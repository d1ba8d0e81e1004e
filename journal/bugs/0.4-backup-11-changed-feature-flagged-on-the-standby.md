# backup-11: a changed feature was flagged on the standby of an aged cluster

**Found by** the test of backups, on real processes.

**How it showed.** Once the source's log had let a file go, a changed filter made the feature `unavailable` on the standby for its window.

**Cause.** The standby judged from the end of the note's gaps whether it had kept up. During a backfill, the gap of expiry ends now.

**Fix.** A round records expiry only if the log has dropped entries that the backup hadn't read. A standby takes that gap only if it hasn't restored that round.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AStandbyThatKeptUpTakesNoGapFromWhatItsSourceLetExpire` failed before the fix.
