# pairs-7: a standby closed a gap of its own when its source closed another

**Found by** the test of pairs of regions, on real processes.

**How it showed.** A standby had left out old events that no window needed. The source added a longer feature and completed another type's history. After a switch it read `ok` 1 for 21.

**Cause.** The standby compared only the ends of the two gaps, and never went back for what it had left out.

**Fix.** The change of the map that lengthens a standby's retention rewinds its positions. It takes its source's gaps only at the end of a pass under that retention.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AStandbyClosesAGapOnlyWithTheOldEventsThatItLeftOut` failed before the fix.
