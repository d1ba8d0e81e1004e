# One flipped byte and `accept-risk` deleted the last log

**Found by** the test of the core, on real processes.

**How it showed.** 45,010 events read `ok` 0, and 46 MiB of log were gone within seconds.

**Cause.** Damage at an opening set the whole log aside. The shard resumed from empty logs, and serving was taken for proof that the old one was needless.

**Fix.** The log is [kept, and its sound entries are handed back](../giving-up-a-log.md). Values are `stale` meanwhile, and afterwards.

**Cost.** The whole log is imported again.

**Tests.** `sim.TheSoundPartOfADamagedLastLogIsHandedBack` read `ok` 0 before, with damage in the manifest and in the active file. `shardlog.TheRemainsOfALogLackOnlyADamagedBatch` checks the reader. The script now ends with a `stale` count and 54 MiB of log.
