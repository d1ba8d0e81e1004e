# pairs-3: a switch reopened a closed gap

**Found by** the test of pairs of regions, on real processes.

**How it showed.** A new field's history was completed just before a switch. It was then `unavailable` in both regions.

**Cause.** A standby closed no gap during a backfill or a move of keys, and left that to a pass that never came.

**Fix.** It lowers its gaps to its source's during either, before the pass makes the backup claimable. A single restore also waits up to 10 s for a backfill.

**Still open.** A standby that is promoted during the backfill of a longer window keeps the gap of its own log's expiry, which is known only at the backfill's end. `backup.AStandbyThatIsPromotedDuringABackfillHasOnlyItsSourcesGaps` shows it.
Having the restore wait for the whole backfill was tried, and taken out: it would hold back the standby's time, and so a switch, for as long. Left to try: store the source's times in the definitions, and cap the backfill's result by them.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AStandbyClosesItsGapsWhileItsKeysMove` failed before the fix.
