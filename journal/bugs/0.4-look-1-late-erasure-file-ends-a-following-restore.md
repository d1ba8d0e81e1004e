# A late file of erasures ended a following restore

**Found by** the test of the last fixes to backups, on real processes.

**How it showed.** A backup's replica got a manifest 4 s before its file of tombstones. `restore --follow` exited 1, and the standby served the erased card until the command was started again.

**Cause.** The wait for a late file covered only the events. Tombstones are read in an earlier step.

**Fix.** Both steps pass their errors through `unlessLate`, and they are all that read a backup's files. The round's events wait for its tombstones, so no erased identifier is stored. There is no other cost.

**Test.** `backup.AFollowingRestoreWaitsForErasuresThatTheirManifestHasOvertaken` failed before.
