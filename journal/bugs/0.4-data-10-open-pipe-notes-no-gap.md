# Expired rows of an open pipe left no gap

**Found by** the test of Kafka, imports and exports.

**How it showed.** A longer window that was added later read 3 of 10, as `ok`.

**Cause.** Gaps were kept in memory until the import ended, which `tail -F` never does.

**Fix.** A batch's gaps are sent before its rows, unless the cluster has them. They aren't widened as the consumer's are, since that would flag a later feature for longer than it must be.

**Cost.** A change of the map for each batch that widens a gap. [Batches that wait together share one](0.4-loading-2-expired-rows-change-the-map-per-batch.md).

**Test.** `TestAnOpenPipeNotesItsGapsAndFollowsTheFeatures`.
