# A round that began before the first lifetime dropped its history

**Found by** a reading of the backup. Two tests then showed it on real processes.

**How it showed.** A lifetime feature was applied, and old events were imported, while a round ran. The round dropped the parts that it had just written, and a switch gave `ok` 5 for 900.

**Cause.** The round pruned by the features that it had begun with.

**Fix.** It keeps what the lifetime features from either end of the round need.

**Cost.** None.

**Test.** `backup.ARoundThatBeganBeforeAFirstLifetimeDropsNoneOfItsEvents` fails on 0.6.
