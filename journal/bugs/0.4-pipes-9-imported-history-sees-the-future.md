# Imported history saw the future in a backtest of an export

**Found by** the test of clients and connectors.

**How it showed.** A card's first auth got 5 auths, and a chargeback from 15 days later.

**Cause.** Imported rows arrive when they are logged, and the backtest answered each as of then. The import dropped a file's own `arrived` without a word.

**Fix.** An export's row that arrived too late for a live event counts, but gets no values. An import stops at a raw row's `arrived`, unless that is ignored.

**Passed over.** Keeping that arrival. Live events from before the import would then see rows that their replies didn't, and `explain --at` searches only the log near its time.

**What that left.** An export didn't tell a younger imported row from a late live one. A card's first auth, imported an hour late, had a count of 2.

**Second fix.** From cluster version 3 the node that takes an import stamps every row as imported. The mark stays in the stamp when a move or a restore dates the row, `export events --arrived` writes it as `imported`, and an import of that export keeps it.

| option | outcome |
| --- | --- |
| Take every row without a live stamp for imported | Not built. A move takes the live stamp away, and events from before 0.5 have none |
| Stamp only the rows that are young enough to pass for live | Not built. `imported` would be false for most imported rows, and the age that a live event may have is about to grow |
| The stamp that recent rows already got, on all rows | Not built. Its arrival of zero is stored as minus the event's time, which is six bytes a row in segments too |
| **A stamp of one byte, without a time** | Chosen. In a segment it is a bit of the row's shape, so it takes no byte |

A raw file's column `imported` means what it did, since only an export has the mark. Rows that were imported earlier are still told by their age.

**Test.** `velocity.ImportedHistoryCountsInABacktestButGetsNoValues`, and `velocity.ARecentImportedRowGetsNoValuesInABacktest`, which was an expected failure. `velocity.ARowStaysImportedThroughAMoveARepairABackupAndAnExport` follows the mark on real processes.
