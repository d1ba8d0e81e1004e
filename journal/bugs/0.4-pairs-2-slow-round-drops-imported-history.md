# pairs-2: a slow round made the standby drop imported history

**Found by** the test of pairs of regions, on real processes.

**How it showed.** One round spanned a longer window and its import. After a switch the feature read `ok` 3 for 23.

**Cause.** The standby loaded that round under the shorter features, left the old events out for good, and then closed their gap as its source had.

**Fix.** A longer retention rewinds a standby's positions, so it loads them, as in [pairs-7](0.4-pairs-7-standby-closes-a-gap-of-its-own.md).

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AStandbyClosesAGapOnlyWithTheOldEventsThatItLeftOut` failed before the fix.
