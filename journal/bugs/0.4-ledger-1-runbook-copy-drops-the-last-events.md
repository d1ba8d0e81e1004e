# The runbook's copy of a removed node's disk lacked its last events

**Found by** the check of clients' records.

**How it showed.** A node died under load, and was replaced after `accept-risk`. Its logs were loaded as the runbook said. After `accept-loss` a count was `ok` at 1,547 of 1,600.

**Cause.** A write is acknowledged from the write-ahead log. The runbook copied only the shard's log, and nothing could read another node's write-ahead log.

**Fix.** The runbook copies `wal` into each kept folder, and the hand-back reads its shard's records from there. A copy without it can't be told from a log that had no such writes.

**Test.** `sim.LastWritesThatWereCopiedByHandAreLoaded` failed before. [`velocity salvage`](../salvage.md) has since replaced the copying.
