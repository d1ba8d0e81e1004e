# A diverged log's field was handed back as another

**Found by** the test of [handing such logs back](0.4-short-4-diverged-log-deleted-unread.md). No release had it.

**How it showed.** Each history had declared one field. After the hand-back, a count on the later one went from `ok` 0 to `ok` 96.

**Cause.** A plain resume skips no version of the definitions, so both histories gave the same numbers to different names.

**Fix.** At first such a log stayed unread, which [held up erasures](0.4-last-4-diverged-log-stays.md). Its fields and types are now [matched by name](../two-histories.md).

**Writes that the disk had yet to log** were misread in the same way. They now go with the log, and the write-ahead log is purged.
A mere release wouldn't do, since an idle node never saves one.

**A restart before that purge had ended** restored them, and also writes that the kept log already had. So the replica now saves their ids before the log moves, and drops all up to those when it opens.
Purging first would have to wait for a write-ahead log that has failed. No write can come in between, since a replica takes none while its files are closed.

**Tests.** `sim.ANewerDiskBringsBackItsEventsAndErasuresUnderTheirNames` and `sim.ANewerDisksLastWritesComeBackUnderTheirNames` failed before. So did `sim.ANewerDisksLastWritesKeepTheirNamesOverARestart`.
