# Compaction deleted unread events unnoticed

**Found by** the test of Kafka, imports and exports.

**How it showed.** 25 events under one key were compacted while the consumer was off. The count was 12 of 35, and `ok`.

**Cause.** A fetch steps over holes without an error.

**Fix.** Polled offsets must be consecutive. A hole is read again without isolation: aborted transactions are still there, and compacted records aren't.

**Cost.** A poll with an aborted transaction costs a connection and a fetch. Aborted records that the cleaner has removed count as a loss, since nothing tells them apart.

**Test.** `TestEachLossStopsTheGroupUntilItIsSkippedOnce` in `internal/ops/consume`. `TestEventsOfAnyAgeCountOnce` has the aborted transaction.
