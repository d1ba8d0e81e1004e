# A backtest took the middle of an export for all of it

**Found by** its author, who stated it in the manual.

**How it showed.** A part of an export without its first and last rows gave low values, and exited 0.

**Cause.** Only a note could show that rows were missing, and such a part has none.

**Fix.** Hashed rows come only from an export, so their number must be what the notes say, also if there is no note. `--ignore export_note` still counts just the rows that were given.

**Cost.** A script that drops the column `export_note` before a backtest now needs that option.

**Test.** `backtest.APartOfAnExportWithoutEitherNoteIsRefused`.
