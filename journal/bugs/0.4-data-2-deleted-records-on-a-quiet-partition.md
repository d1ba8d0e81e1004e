# Deleted records of a quiet partition were skipped

**Found by** the test of Kafka, imports and exports.

**How it showed.** A partition that had had no record lost 20 to retention while the consumer was off. It went on with lag 0.

**Cause.** The only guard was Kafka's refusal of a committed offset. A partition without a commit began at its oldest record.

**Fix.** A partition without a commit begins at offset 0, so the same refusal guards it. See [the decision](../kafka-offsets.md).

**Cost.** As for expired offsets.

**Test.** `TestEachLossStopsTheGroupUntilItIsSkippedOnce` in `internal/ops/consume`.
