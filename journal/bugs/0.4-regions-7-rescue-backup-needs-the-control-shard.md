# A backup to a new place failed without a control majority

**Found** by the test of [the fix for unmounted folders](0.4-O13-unmounted-folder.md); no release had it. An operator who took a backup before `accept-risk` got exit 1 after the whole `--wait`.

**Cause.** Each round had to note its place in the map.

**Fix.** That gets 3 s, and its failure only warns. The next round tries again.

**Test.** `backup.ABackupNeedsNoChangeOfTheMap`.
