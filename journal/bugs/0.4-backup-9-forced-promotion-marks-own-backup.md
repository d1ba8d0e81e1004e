# A forced promotion marked its own backup, and two regions stayed active

**Found by** the test of backups. Both regions stored events 40 s after all four commands ran, and `promote` had given no warning.

**Cause.** A cluster heard of a promotion only through the mark in its own backup. Just after a switch, the former region knows only its own final backup, and marked that.

**Fix.** A restore now demotes its cluster when the source knows of a later promotion, and marks the backup of any active cluster of its line that is behind. So either direction is enough. `promote` says "marked" only of the rival's own backup.
A cluster that has missed a whole term also no longer dates its values from the last promotion, since the one between was earlier.

**Cost.** None.

**Tests.** `backup.ARestoreThatSeesALaterPromotionDemotesItsCluster` and `backup.ARestoreMarksTheBackupOfAClusterThatIsBehind` failed before. The finder's script now stops at the warning that it expected to lack. With that check taken out, it passes.
