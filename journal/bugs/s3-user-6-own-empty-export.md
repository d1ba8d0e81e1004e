# s3-user-6: a cluster's own empty Parquet export flagged every feature

**Found by** a tester who followed the manual.

**How it showed.** Importing a selection that had matched nothing left a serving cluster `unavailable`, even with `--empty skip`.

**Cause.** An export without rows had no place for its note, so nothing said whose it was, and an unnamed export is a restore.

**Fix.** Such a file keeps its note among the keys of its footer, and the import reads them as the row that it would have been. `--empty skip` now also skips an empty Parquet export without a note.
A row with only the note would have been less code, but other programs would count one event in an export of none.

**Cost.** An empty backup is now checked like any other, so one from a cluster with another secret is refused.

**Tests.** `importer.AParquetExportWithoutRowsIsKnownByItsNote` and `AParquetExportWithoutRowsOrNoteIsABackupUnlessSkipped` failed before.
