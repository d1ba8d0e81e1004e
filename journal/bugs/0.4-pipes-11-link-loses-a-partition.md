# A link to a partition folder lost its column

**Found by** the test of clients and connectors.

**How it showed.** With `latest` linked to `outcome=declined`, rows had no outcome.

**Cause.** Only the path as written was read.

**Fix.** Its target's folders count too, and the written ones win.

**Test.** `source.ALinkKeepsThePartitionOfItsTarget`.
