# A region on snapshots vouched for what it had lost

**Found by** the seeded pair of regions with snapshots.

**How it showed.** It became the standby, with too small an age. If it was made active before the other region had restored its backup, it said `ok` without its last events.

**Cause.** Only the promoted cluster added the rollback's gap, and a cluster takes no gap under its own name.

**Fix.** The backup tells its cluster of each rollback. The cluster then takes the gap itself while its source waits for those events, and closes it when that does.
Keeping only the last rollback failed seed 36, where a second hid the first. Eight are kept.

**Cost.** One more round after a rollback. The map takes rollbacks only after `upgrade finish`.

**Test.** `backup.ARegionOnSnapshotsKeepsTheGapThroughASwitchBack`.
