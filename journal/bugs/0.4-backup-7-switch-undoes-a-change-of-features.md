# backup-7: a switch undid a change of features

**Found by** the test of backups, on real processes.

**How it showed.** The standby's keys were moving when it restored the final backup. It was promoted with the former rules, and the demoted region then took those.

**Cause.** The restore left the change to a later pass, which a promotion rules out.

**Fix.** `promote` compares the standby's features with the backup's, and claims it only if they match. The restore warns meanwhile. A standby now takes its source's features whenever they differ, and not only when the source changes them.

**Cost.** Such a switch waits for the move, or needs `--yes`. A standby can't keep features of its own.

**Test.** `backup.AStandbyIsNotPromotedWithOtherFeaturesThanItsSource` failed before the fix.
