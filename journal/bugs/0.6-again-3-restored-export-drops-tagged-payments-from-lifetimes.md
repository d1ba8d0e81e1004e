# A restored export's tagged payments counted in no other lifetime feature

**Found by** the test of the fixes to lifetimes, on real processes. It was our own regression, and was never released.

**How it showed.** An export was imported into a cluster with a lifetime feature that its source lacked. That feature was `ok` without a payment of 900, with a `since` three weeks before it.

**Cause.** The payment had a revision number, and the export had [tagged it](0.6-again-1-tagged-revisions-leave-a-backtests-windows.md). Tags name only the source's features, and yet the export vouched for those weeks. A backup's tags end where the backup has every event, so a restore of one is not affected.

**Fix.** An export tags nothing.

**Test.** `importer.AnExportGivesEveryRevisionItsOwnID`.
