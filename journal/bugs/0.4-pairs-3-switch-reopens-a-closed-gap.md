# pairs-3: a switch reopened a closed gap

**Found by** the test of pairs of regions, on real processes.

**How it showed.** A new field's history was completed just before a switch. It was then `unavailable` in both regions.

**Cause.** A standby closed no gap during a backfill or a move of keys, and left that to a pass that never came.

**Fix.** It lowers its gaps to its source's during either, before the pass makes the backup claimable. A single restore also waits for a backfill. One case remains: with `--follow`, a standby that is promoted during the backfill of a longer window keeps the gap of its own log's expiry.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AStandbyClosesItsGapsWhileItsKeysMove` failed before the fix.
