# Imported history saw the future in a backtest of an export

**Found by** the test of clients and connectors.

**How it showed.** A card's first auth got 5 auths, and a chargeback from 15 days later.

**Cause.** Imported rows arrive when they are logged, and the backtest answered each as of then. The import dropped a file's own `arrived` without a word.

**Fix.** An export's row that arrived too late for a live event counts, but gets no values. An import stops at a raw row's `arrived`, unless that is ignored.

**Passed over.** Keeping that arrival. Live events from before the import would then see rows that their replies didn't, and `explain --at` searches only the log near its time.

**Still open.** An export doesn't tell a younger imported row from a late live one. That would take a mark in stamps and exports.

**Test.** `velocity.ImportedHistoryCountsInABacktestButGetsNoValues`, and `velocity.KnownBugARecentImportedRowSeesTheFutureInABacktest`.
