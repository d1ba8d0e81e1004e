# s4-operator-1: an own export hid an empty backup without a note

**Found by** the tester of the operator's tools.

**How it showed.** An earlier release's empty Parquet backup, named beside the cluster's own export, flagged nothing. The hour read `ok` 10, though the source had taken 100 since.

**Cause.** Such a file counted as exported rows whose note is yet to come, and any own note settles those.

**Fix.** It counts as another cluster's, as an empty file does with `--empty backup`.

**Test.** `importer.AnOwnExportHidesNoEmptyBackupWithoutANote` failed before.
