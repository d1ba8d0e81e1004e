# Restoring a cluster's own backup left a hole without a gap

**Found by** the test of backups, on real processes. Release 0.4 has it too.

**How it showed.** All nodes went back to a snapshot from before a 7-day feature. After `restore` and `features apply`, it read `ok` 16 for 31.

**Cause.** The restore left out what the snapshot's features don't keep, but took no gap from a cluster's own backup. The log still began before the hole, so the backfill took it for whole.

**Fix.** It takes the gaps until it has restored the rounds that the cluster may have lost. The manual now says to apply the features first, which gives 31.

**Cost.** If the snapshot has a longer window than the backup kept, that feature is flagged until its gap is closed, though the snapshot may have those events. Nothing dates a snapshot.
It also exposed [a needless reload](0.4-pair-longer-window-passed-for-a-rollback.md).
