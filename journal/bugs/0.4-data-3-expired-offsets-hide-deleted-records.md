# Expired offsets hid deleted records

**Found by** the test of Kafka, imports and exports.

**How it showed.** Kafka deleted 20 unread records and the group's offsets. The count was 15 of 35, and `ok`.

**Cause.** An expired group looks like a new one, and both began at the oldest record.

**Fix.** Both begin at offset 0, and stop if that is gone. See [the decision](../kafka-offsets.md).

**Cost.** A new group needs `--skip-deleted` once on a topic that has lost its first records.

**Test.** `TestEachLossStopsTheGroupUntilItIsSkippedOnce` in `internal/ops/consume`.
