# A backup after a rollback forgot what it had pruned

**Found by** the test of the fixes for snapshots, on real processes. Release 0.4 has it too.

**How it showed.** The snapshot had a 7-day feature that was dropped later. After a backup and an own restore, it read `ok` 16 for 31.

**Cause.** The round took the snapshot's log to make up for the pruned events, since that showed no gap.

**Fix.** The manifest keeps what it lacked at a rollback in a member of its own, and an own restore takes those gaps.
That alone changed nothing: the longer window had the logs read from their start, so the round never saw the rollback. Such a round now checks the positions first, at the cost of one request to each shard.

**Test.** `backup.ABackupAfterARollbackRemembersWhatItPruned`.
