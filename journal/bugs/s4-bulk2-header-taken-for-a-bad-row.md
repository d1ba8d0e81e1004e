# s4-bulk2: a later CSV header was taken for a bad row (partly open)

**Found by** a tester of imports and backups, as a lead.

**How it showed.** In joined files, a header such as `txn,kind,at,NA,pan` was rejected as a row. The import exited 1, but the rows below it had loaded by the earlier header, so shops were counted as cards.
A blank, a date or an event type in place of `NA` did the same.

**Cause.** A header with unknown names was recognised only if every cell was a word and none an event type.

**Fix.** A line also stops the import if it has words that are no event types where the rows have their type and their time. The first try left it at that, and stopped at the bad row `b,refund,never,"19,99"`. So a line with a number is still a row.

**Cost.** A bad row such as `x,refund,pending,,tok` now stops the import until it is deleted.

**Still open.** A header with a number among its unknown names, or with any of those odd names in a partition folder that gives the type or the time. `txn,at,,pan` can't be told from a row with a bad time,
and stopping at those would bring back [s1-backup-5](s1-backup-5-bad-row-taken-for-header.md).

A later tester showed that the same holds without a partition folder, when the odd name stands under the earlier type or time: `txn,kind,,store,pan`, `txn,kind,NA,store,pan` or `txn,auth,at,store,pan`.
Each looks like a row with a bad time, so the reader has no rule for them. The known issue had left them out, and now names them.

**Tests.** `importer.AHeaderThatCannotBeFollowedStopsTheImport` and `importer.RowsThatAreNoHeaderAreOnlyRejected`. `importer.KnownBugAHeaderThatLooksLikeABadRowIsOnlyRejected` is expected to fail.
