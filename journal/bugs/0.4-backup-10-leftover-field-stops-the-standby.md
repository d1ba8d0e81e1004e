# backup-10: a new field stopped the standby for good

**Found by** the test of backups, on real processes.

**How it showed.** The source declared `merchant: label`. Every restore then failed, since the standby had `merchant: key` from the reference features.

**Cause.** A blank standby took its source's features as a change of its own, which never removes a name or changes the id memory.

**Fix.** It adopts them, and keeps nothing. A standby that 0.4 set up still has its leftover fields, and must be made anew if one is in the way.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.ABlankStandbyKeepsNothingOfItsOwnDefinitions` failed before the fix.
