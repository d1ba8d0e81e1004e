# A diverged log's field was handed back as another

**Found by** the test of [handing such logs back](0.4-short-4-diverged-log-deleted-unread.md). No release had it.

**How it showed.** Each history had declared one field. After the hand-back, a count on the later one went from `ok` 0 to `ok` 96.

**Cause.** A plain resume skips no version of the definitions, so both histories gave the same numbers to different names.

**Fix.** Such a log is read only if its fields and types have the same numbers in the map. Otherwise it stays, and the node warns.

**Test.** `sim.ADivergedLogWithOtherFieldsIsKeptUnread` failed before.
