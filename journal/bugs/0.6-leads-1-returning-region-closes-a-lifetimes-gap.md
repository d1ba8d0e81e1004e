# A returning region closed a lifetime's gap without its events

**Found by** the test of the design's leads, on real processes whose clocks leapt.

**How it showed.** Dublin was promoted by force and added a lifetime `max`. London returned after the payment that Dublin lacked had expired there. Its final backup closed the gap, and the value was `ok` 5 for 900.

**Cause.** A lifetime ignored every gap that was older than an id memory, since its own shards had carried those events. But this gap came from another cluster, which had carried nothing for it.

**Fix.** A restore works out for each lifetime what the backup lacks of the time for which the cluster relies on it, and names the feature in the gap. Such a gap counts at any age. An export that doesn't reach a gap's start had the same flaw, and now leaves one too.

**Cost.** The feature stays flagged until the events are imported or their loss is accepted.

**Test.** `backup.AFinalBackupWithoutTheLostEventsLeavesALifetimeFlagged` fails on 0.6. `importer.AnExportClosesALifetimesGapOnlyIfItReachesTheGapsStart` has the export.
