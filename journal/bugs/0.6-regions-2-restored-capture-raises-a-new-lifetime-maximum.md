# A restore counted a capture whose payment the backup had let go

**Found by** the test of the fixes to regions, on real processes. Release 0.6 has it too.

**How it showed.** Cards paid 100, which was captured as 120 some 22 hours later. After 54 hours the cluster got its first lifetime `max`, and had 100. A new standby restored the backup and was promoted. All 20 cards were `ok` with 120, and the audit saw nothing.

**Cause.** A backup drops whole parts by their latest event. The payment's part went, and the capture's stayed for the newer events beside it. With a lifetime feature, a restore loads events of any age. [A backfill guards against that](0.6-late-1-added-lifetime-counts-a-carried-capture.md), and a restore didn't.

**A first attempt** left the row out, and lost events on many seeds: `import --complete` or a later proof can move `since` back, and a restore doesn't load a round twice.
The commit "Leave a revision out of a restore if its event is gone and no feature is owed it" has it, and the next one undoes it.

**Fix.** A restore loads every row. It tags such a revision so that only the features which the source added later ignore it, as their backfill did. An export has the same mistake, and [this fix made it worse there](0.6-again-1-tagged-revisions-leave-a-backtests-windows.md).
[The rule and its reasons](../orphans.md) are in one place now.

**Cost.** Such a row has a carried copy's id in the restored cluster. A restore asks each shard one more question in a pass while a lifetime awaits its backfill.
A cluster whose upgrade is unfinished can't store tags, so it [refuses such a restore](0.6-return-4-carried-capture-raises-a-restored-maximum.md).

**Tests.** `backup.ARestoredCaptureRaisesNoLaterLifetimeMaximum` and the seeded `backup.ALaterLifetimeCountsNoLiveLoserInAnyCopy`.

**Still open** in [two cases](../orphans.md#left). `backup.KnownBugACaptureWithItsOwnTimeRaisesALaterLifetimeMaximum` and `importer.KnownBugAnExportsOrphanCountsInALaterLifetime` show them.
