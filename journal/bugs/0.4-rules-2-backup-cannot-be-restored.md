# rules-2: shared lists made a backup impossible to restore

**Found by** the test of counting rules, on real processes.

**How it showed.** With 90 features that share a list of 256 values, `backup` exited 0, and `restore` said that a feature file can be at most 256 KiB.

**Cause.** The backup spelled out every list, and the restore read that under the limit for people's files.

**Fix.** Definitions travel in their stored form. The file in a backup of 0.4 is read without the limit.

**Cost.** The manifest has the definitions in both forms, so that 0.4 can still read it.

**Test.** `backup.FeaturesThatShareLongListsAreRestored` failed before the fix.
