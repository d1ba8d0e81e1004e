# A standby kept a hole from before its upgrade to 0.6 was finished

**Found by** a recorder of real processes, and listed as a limit. The test of leads from reading showed it again: after a planned switch, a card with 10 events was `ok` 1.

**Cause.** At cluster version 2 the map lists no resumes. So a standby that went back to snapshots during a pass took that pass's position, and skipped the events since its snapshots.

**Wrong guess.** [Three fixes were weighed](../breaks.md#the-first-hole-before-the-upgrade-is-finished), and all tried to notice the rollback as it happened. Nothing needs to: the backup still has the events.

**Fix.** This release never runs at version 2, so it makes no new hole. A region that has run at that version, and has ever followed another, rewinds its positions once to just after its `upgraded_at_ms`.

- `restore` asks for the rewind, and loads the earlier events again. A standby claims nothing until that has ended.
- `promote` asks for it too. So a standby that hasn't restored since is refused, or with `--yes` gets a gap of unknown age.
- A region that was already promoted with a hole fills it when it restores the other's backup.

The positions' `from_ms` shows that it has been done, so no format changes. It therefore works before `upgrade finish`, and with nodes of 0.6. A rewind in `upgrade finish` would have left the time until then.

**Cost.** One more load of the events from before that upgrade, also in a region that had no hole. None once they have left every window, unless there is a lifetime feature.

**A third region.** One that was filled from such a standby's backup took that one's positions, and so its hole. It never ran at version 2, so it asked for no rewind, and following the source didn't bring the events. Two rules mend that:

- A restore takes no positions from a source that has yet to make its own rewind.
- Release 0.6 has taken them already. So a standby loads everything again once if its source has run at version 2, and it hasn't itself. It can't stop at the source's upgrade, since the other standby may have finished later. A blank standby is rewound at once, which costs nothing.

That costs such a standby one more load, during which it is `unavailable`. It applies only while events from the source's upgrade are still needed.

**A region that 0.6 has promoted.** Its map and its logs are the same with a hole and without one, since version 2 listed no breaks. So no exact flag is possible.
`upgrade finish` now gives every such region a gap, unless it has restored a backup with this release. The gap ends at its promotion, or when it left version 2 if that is earlier.

| passed over | why |
| --- | --- |
| Flag it once the first node has this release | Regions that restore each other's backups would be flagged too, though they mend it a step later in the upgrade |
| Flag only a region whose shards have resumed | Their lists of resumes have no times, and every full restart is one |
| Refuse to finish the upgrade | A region whose former source and its backup are gone could never finish |

A region without a hole is flagged too, in the windows that reach back so far, until `accept-loss` or a complete import. Restoring first avoids that.

**Left.** Until its upgrade is finished, such a region isn't flagged. Nor is a cluster that is restored from such a standby's backup, and follows no other.
`backup.KnownBugARegionThatWasPromotedWithAHoleIsOKUntilItsUpgradeIsFinished` shows the first. It plants the hole in the map, since this release can't make one.

**Tests.** `backup.ARegionThatMayHaveBeenPromotedWithAHoleIsFlaggedWhenItsUpgradeIsFinished`, `backup.AThirdRegionFillsTheHoleOfTheStandbyThatFilledIt`, `backup.AStandbyThatHasRunAtClusterVersion2LoadsItsBackupAgainOnce`, `backup.AStandbyThatHasYetToLoadItsBackupAgainIsFlaggedIfItIsPromoted` and `backup.ARegionThatWasPromotedWithAHoleFillsItFromTheOthersBackup`.
