# One run with --skip-deleted was not enough

**Found by** the test of Kafka, imports and exports.

**How it showed.** If no record was left in a partition, the next start without the flag exited 1 again.

**Cause.** Only records' offsets were committed, and never the skip.

**Fix.** A member settles and commits its positions as it takes partitions over, and logs what it skips.

**Cost.** None.

**Test.** `TestEachLossStopsTheGroupUntilItIsSkippedOnce` in `internal/ops/consume`.
