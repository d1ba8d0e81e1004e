# A region on snapshots closed a real gap

**Found by** the test of backups, on real processes. Release 0.4 has it too.

**How it showed.** Five events had reached no backup. When their region returned on snapshots, the promoted one went from `stale` to `ok` 21, for 26.

**Cause.** Any final backup closed its cluster's gap.

**Fix.** The manifest notes a rollback, and a cluster that was waiting for those events [takes a gap for them](../regions-on-snapshots.md).

**Cost.** An operator must close that gap even if no event was lost, since nothing can show that.

**Test.** `backup.ARegionThatReturnsOnSnapshotsClosesNoGap`.
