# A shard that both histories added was spliced

**Found by** the test of [named resumes](../two-histories.md). Release 0.4 has it too.

**How it showed.** A newer disk kept its log of that shard, and took the cluster's later entries on top. After `accept-loss`, counts were `ok` 9 for 62.

**Cause.** We had left a new shard's founding out of the list, since it loses nothing. Both lists were then empty.

**Fix.** It is listed, and never judged short.

**Test.** `sim.AShardThatBothHistoriesAddedIsNotSpliced` failed before.
