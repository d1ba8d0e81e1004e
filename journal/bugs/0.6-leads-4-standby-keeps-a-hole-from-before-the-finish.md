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

**Left.** The values of a region that 0.6 promoted with a hole aren't flagged until it is filled. To flag them would flag every region that had such a switch. A third region that was filled from such a standby's backup has that one's positions, and so its hole. It never ran at version 2, so it asks for no rewind. That isn't only 0.6's doing: this release does the same with a backup from before that standby's first restore. The hole stayed after the third region had followed the source itself, and it was `ok` after a planned switch.

`backup.KnownBugARegionThatWasPromotedWithAHoleIsOKUntilItRestores` and `backup.KnownBugAThirdRegionKeepsTheHoleOfTheStandbyThatFilledIt` show the two. Both plant the hole in the map, since this release can't make one.

**Tests.** `backup.AStandbyThatHasRunAtClusterVersion2LoadsItsBackupAgainOnce`, `backup.AStandbyThatHasYetToLoadItsBackupAgainIsFlaggedIfItIsPromoted` and `backup.ARegionThatWasPromotedWithAHoleFillsItFromTheOthersBackup`.
