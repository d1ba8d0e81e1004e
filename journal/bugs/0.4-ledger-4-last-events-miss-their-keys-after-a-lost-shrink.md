# After a lost shrink, a returning disk's last events never reached their keys

**Found by** the check of clients' records.

**How it showed.** `accept-risk` undid `shards 1`, and the absent node returned. Every event was exported, but counts were `ok` at 1,064 of 1,103. An undone removal of a feature did the same.

**Cause.** Its unlogged writes were logged in the new history with the shards and families that the lost definitions had given them.

**Fix.** [They go with the kept log](0.4-ledger-3-last-events-lose-an-undone-type-or-field.md), whose import routes them afresh.

**A wrong guess.** We had taken such writes for harmless wherever the fields kept their numbers.

**Test.** `sim.LastWritesReachTheirShardsThoughTheRiskUndidAShrink` failed before.
