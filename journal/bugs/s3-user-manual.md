# s3-user-manual: sentences of the manual that weren't true

**Found by** a tester who checked the manual against the program. The items about settings are in [s3-user-2](s3-user-2-settings-as-written.md).

| How it showed | Cause and fix | Test in `importer`, which failed before |
| --- | --- | --- |
| With the fields `x` and `fields.x`, a restore left both `unavailable`. We also found that `--ignore x` dropped both from JSON Lines | We looked a field's name up as if it were a column's, and so took off `fields.`. Fields have lookups of their own | `AFieldThatIsNamedLikeAnothersColumnIsRestored` |
| A row of column types under a CSV header stopped the import | It passed for a header with unknown names. We let it pass for a while, and [took that back](s3-import.md). The message says to delete the row | `ARowOfUnknownNamesUnderAHeaderStopsTheImport` |
| `"export_note": null` was rejected | Only a string was taken. Null is absent, also for `hashed` | `FilesLoadAsOtherToolsWriteThem` |

**Still so.** The bad row `abc,refund,pending,tok` stops the import. Nothing tells it from the header `txn,kind,at,shop`, under which the rows have a valid type and time and may have
their fields in other places. Going on would store wrong values for good, so we stop, and the message now says to delete the row if it is none (`ARefusalSaysWhatToDo`).

**A wrong guess.** We had the message for a key that begins with `'` offer `--as-text`. A test forbids that, since the apostrophe is nearly always a spreadsheet's. The manual has the row instead.

The other items were faults of the manual, and are rewritten.
