# s1-backup-5: one bad CSV row was taken for a header, and stopped the import

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** Nothing loaded from a file with `bad,NULL,tok_b` in a `type=auth` folder, or with a row that ended in the unquoted note `stolen, card`. The last release rejected only that row.

**Cause.** The fix for headers in joined files. It took any row of words without an event type for a header, and any surplus cells with one known name for a header that had run on.

**Fix.** A cell that stands for no value is no column's name. Surplus cells of another width than the table's are a header only if they have room for the id, type and time.

**Limit.** In a folder that has the type, a row of other words, such as `bad,never,tok_b`, can't be told from a header with unknown names, and still stops the import.

**Beside it.** `1.2346E+011` loaded as an amount, since only exponents of two digits were taken for a spreadsheet's. Three are too.

**Tests.** `importer.ABadRowOfWordsDoesNotStopTheImport`, and "a longer exponent" in `importer.AnAmountThatCouldMeanTwoThingsIsRefusedWithAnyScale`.
