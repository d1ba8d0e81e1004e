# Another cluster's write-ahead log was handed back

**Found by** the test of [the hand-back of write-ahead logs](0.4-ledger-1-runbook-copy-drops-the-last-events.md), which brought it.

**How it showed.** The runbook was followed with the `wal` of another cluster, which ran 0.4. Its 50 events were imported.

**Cause.** Only the records' mark was checked, and 0.4 writes none.

**Fix.** The folder's label is checked too. We didn't stage the same mix-up with a shard's log.

**Test.** `journal.ACopyWithAnotherClustersLabelIsRefusedThoughItHasNoMarks` failed before.
