# A backtest of half an export exited 0

**Found** while checking what [an earlier fix](0.4-data-8-backtest-of-export-other-network.md) had left, and by the test of clients and connectors (pipes-7).

**How it showed.** A real cluster's export was cut after 20 of its 41 lines. `backtest` counted those, and said nothing. An export's rows are in no order of time, so any value can be low.

**Cause.** Only an import compared the rows with the notes.

**Fix.** A backtest fails if an export's last note is missing, or fewer rows came than it says. The checksums aren't compared, since a backtest's features may read other fields than the source's.

**Cost.** A part that was cut on purpose needs `--ignore export_note`. One without either note still passes, like any file of rows.

**Test.** `importer.AScanOfAnExportNeedsAllItsRows` fails without the fix.
