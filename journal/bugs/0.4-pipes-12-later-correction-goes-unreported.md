# A correction with a later time goes unreported

**Found by** the test of clients and connectors.

**How it shows.** The earliest copy counts, as it should, but the import exits 0.

**Cause.** Only copies with the same time are compared.

**Tried, and undone.** Comparing a row with the earliest copy within the id memory reports it. But so it does ordinary history with later copies that differ, which `history.BackupAndRestore` and `history.DuckDBRecountsTheExportedBuckets` expect to load with status 0. A count that leaves the status alone might serve both.

**Test.** The end of `history.AnImportCountsItsCorrectionsWithoutEffect`, as an expected failure.

**Since.** Release 0.7 [reports it](0.6-K13-import-misses-corrections-without-effect.md).
