# pairs-3: a switch reopened a closed gap

**Found by** the test of pairs of regions, on real processes.

**How it showed.** A new field's history was completed just before a switch. It was then `unavailable` in both regions.

**Cause.** A standby closed no gap during a backfill or a move of keys, and left that to a pass that never came.

**Fix.** It lowers its gaps to its source's during either, before the pass makes the backup claimable. A single restore also waits up to 10 s for a backfill.

**A second form.** A standby that was promoted during the backfill of a longer window kept the gap of its own log's expiry, which is known only at the backfill's end.
Having the restore wait for the whole backfill was tried, and taken out: it would hold back the standby's time, and so a switch, for as long.
The pass now leaves the source's times with the positions, and the backfill's end lowers the gap of expiry to them. Gaps that were noted meanwhile stay. A rewind, a change of features, an accepted risk or a node of 0.4 drops the times, and the flag then stays too.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Tests.** `backup.AStandbyClosesItsGapsWhileItsKeysMove` and `backup.AStandbyThatIsPromotedDuringABackfillHasOnlyItsSourcesGaps` failed before their fixes.
