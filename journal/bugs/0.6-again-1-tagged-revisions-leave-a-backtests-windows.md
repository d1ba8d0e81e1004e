# An export's tagged revisions left a backtest's windows

**Found by** the test of the fixes to lifetimes, on real processes. It was our own regression, and was never released.

**How it showed.** An aged cluster gained a field, and a lifetime `max` on it. Its exports then gave every revision that was over a day old the id of a carried copy. A backtest ignored the reversals among them, and had a sum of 405 where the reply had 5.

**Cause.** We had just had exports tag [possible orphans](../orphans.md), as a restore does. An export's edge went by its gaps, and a new field's gap ends when the field is added. A backtest keeps carried copies out of windows.

**Fix.** Undone: an export tags nothing. A narrower edge would still have tagged weeks of a lean log's revisions, and [other lifetime features lose those](0.6-again-3-restored-export-drops-tagged-payments-from-lifetimes.md). The bug that the tags mended is far narrower, and is open again.

**Tests.** `importer.AnExportGivesEveryRevisionItsOwnID`, and `importer.KnownBugAnExportsOrphanCountsInALaterLifetime` for what is left.
