# s4-bulk2: a later CSV header was taken for a bad row

**Found by** a tester of imports and backups, as a lead.

**How it showed.** In joined files, a header such as `txn,kind,at,NA,pan` was rejected as a row. The import exited 1, but the rows below it had loaded by the earlier header, so shops were counted as cards.
A blank, a date or an event type in place of `NA` did the same.

**Cause.** A header with unknown names was recognised only if every cell was a word and none an event type.

**First fix.** A line also stops the import if it has words that are no event types where the rows have their type and their time. The first try left it at that, and stopped at the bad row `b,refund,never,"19,99"`. So a line with a number is still a row.

**Cost.** A bad row such as `x,refund,pending,,tok` now stops the import until it is deleted.

**What that left.** A header with a number among its unknown names, or with any of those odd names in a partition folder that gives the type or the time. `txn,at,,pan` can't be told from a row with a bad time,
and stopping at those would bring back [s1-backup-5](s1-backup-5-bad-row-taken-for-header.md).

A later tester showed that the same holds without a partition folder, when the odd name stands under the earlier type or time: `txn,kind,,store,pan`, `txn,kind,NA,store,pan` or `txn,auth,at,store,pan`.
Each looks like a row with a bad time, so the reader has no rule for them. The known issue had left them out, and now names them.

**Fix.** Four fixes had each asked what a header looks like, and names can look like anything. We turned the question round. A line is a header if it names `id`, `type` and `time`, like the first one.
A rejected row is surely none if it has a readable time in the time column, and too few surplus cells for those names. Any other rejected row is a suspect, and the next event under the same header stops the import.
`--one-header` settles it. Seven functions that judged words, numbers and nulls are gone.

| where to look | verdict |
| --- | --- |
| In the reader, as before | It would have to parse every row's time on the one reading goroutine, and with the time in a folder it doesn't know which rows are rejected |
| In the workers, which take turns before they send | Chosen. Only rejected rows cost anything. The suspect is in the checkpoint, or `--resume` would pass it |

**Cost.** A row with a bad or missing time now stops the import until the option is given, which is what [s1-backup-5](s1-backup-5-bad-row-taken-for-header.md) complained of. But the file needs no editing, and `--resume` goes on from there.
The stop comes while loading, and no longer in the survey, so the batches above it are stored.

**Tests.** `importer.NothingIsStoredBelowARejectedRowThatMayBeAHeader` has the known bug's cases, and `ARowThatMayBeAHeaderStopsLaterBatchesAndAResumedImport` the edge of a batch.
`RowsThatAreNoHeaderAreOnlyRejected` now gives the option for rows without a time.

## A header with another separator

A file without a last line end, joined to one with semicolons, gave the line `a,auth,TIME,cid;type;time;card`. It has the right number of cells, so it loaded with a card that nobody has.
Any rows below it were rejected, but nothing named this one. If the second file had only its header, the import exited 0.

| option | outcome |
| --- | --- |
| Reject every last cell with another separator | Not built: user agents have semicolons, and users' text must stay text |
| Take back the row above a rejected one | Not built: it may be in a batch that has been sent, and a lone header has no row below it |
| **Look one line ahead, only after such a cell** | Chosen. If that line can't be a row, the cell is rejected when the line has the same separator, or when the cell ends in the names `id`, `type` and `time`. Quotes settle it |

A header with unknown names and no line below it still passes: the result is a valid file, with a cell such as `ctxn;kind;at`. A pipe's line below counts only if it has come already.
All 15 cases of `importer.ARowThatRunsOnIntoAHeaderWithAnotherSeparatorIsRejected` stored the row before, 9 of them without any message.

**That left two holes.** A line below with enough commas and any six digits cleared the cell, even one that named `id`, `type` and `time`. And a row that was rejected for its last cell
was no suspect, since it had a time, so rows below it loaded. Now the names always reject the cell, the line below must have the exact width and its time in place, and a rejected row
whose last cell has enough separators for a header stops the import. `OtherSeparatorsInALastCellAreText` had vouched for an unquoted `id;type;time`, and now has `a (b; c; d)` there.
