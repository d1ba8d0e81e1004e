# A diverged log's field was handed back as another

**Found by** the test of [handing such logs back](0.4-short-4-diverged-log-deleted-unread.md). No release had it.

**How it showed.** Each history had declared one field. After the hand-back, a count on the later one went from `ok` 0 to `ok` 96.

**Cause.** A plain resume skips no version of the definitions, so both histories gave the same numbers to different names.

**Fix.** At first such a log stayed unread, which [held up erasures](0.4-last-4-diverged-log-stays.md). Its fields and types are now [matched by name](../two-histories.md).

**Left.** The same can happen to writes that the newer disk had yet to log, which are those of its last moment. Their values are flagged.

**Tests.** `sim.ANewerDiskBringsBackItsEventsAndErasuresUnderTheirNames` failed before. `sim.KnownBugANewerDisksLastWritesKeepTheirFieldNumbers` has the rest.
