# A lost region that returns on snapshots

[Breaks](breaks.md) have replaced the signs that this entry chose.

All its nodes agree, so it can't tell that it went back. It then [lacked its own events](bugs/0.4-vault-6-region-back-on-snapshots-never-regains-its-events.md), and [vouched for its last ones](bugs/0.4-vault-7-region-back-on-snapshots-closes-a-real-gap.md).
Only the chosen options were built.

| to get its events back | outcome |
| --- | --- |
| Have the backup that sees the rollback begin a new life, as an accepted risk does | It would load all history again, and needs a backup that may have gone with the region |
| Load all own events after every forced promotion | It doubles the log of a region that lost nothing |
| Load those since the map's last word of the standby | Chosen. The map takes that once a minute, so it dates a snapshot without anyone noticing the rollback |

| to keep the gap | outcome |
| --- | --- |
| Have the backup give its cluster a gap at every rollback | One false alarm, which now costs a copy, would flag a healthy cluster for a month |
| Leave the promoted cluster's gap open | A cluster takes no gap under its own name, so the switch back would have been `ok` |
| Add a gap under another name, as that one closes | Chosen. Standbys inherit it, and nodes of 0.4 store it |

The first rule took any rollback since the open gap began. The seeded pair of regions then showed needless flags after planned switches. Now it must be of that gap's term, and found after the promotion.

A backup that goes back with its region sees nothing, and on real processes the gap closed at 21 for 26. So the manifest notes its last pause. A cluster that has restored a round from within that knows of the rollback. `backup.ARegionWhoseBackupWentBackWithItClosesNoGap` tests it.

## What it leaves

- That date [missed three cases](bugs/0.4-snap-1-demoted-region-never-regains-its-events.md), so a backup that sees the rollback now has everything loaded again after all.
- If its backup was lost and begins anew, that sees no rollback. So both regions [look for the last event](bugs/0.4-pair-new-backup-hides-a-rollback.md) that the promoted one had restored. Release 0.4 doesn't note that event.
- [No program can see](bugs/0.4-snap-6-snapshot-after-the-last-round-closes-a-real-gap.md) snapshots from after the last round.
