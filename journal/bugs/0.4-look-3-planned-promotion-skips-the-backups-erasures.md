# A promotion without `--yes` skips the erasures in the backup that it claims

**Found by** the test of the last fixes to backups, on real processes, in two runs of two. Release 0.4 has it too.

**How it showed.** A standby restored its demoted source's final backup. An `erase` then ran on the source, and was backed up. The standby was promoted before it restored again, and counted the erased card as `ok`.

**Cause.** `tryMark` called `takeErasures` only for a forced promotion. A final backup gets no more events, but it can still get tombstones.

**Fix.** A planned promotion takes them too. It does so before it writes its mark, which can't be taken back, and is refused if it can't. Taking them after the mark, as a forced one does, would leave only a warning.

**Cost.** It reads the files of tombstones that it hasn't restored. If that takes over 8 s, it is refused until `restore` has run.

**Test.** `backup.APlannedPromotionTakesTheBackupsLastErasures` failed before.
