# A short unmount ended a following restore of old files

**Found by** the test of backups, on real processes.

**How it showed.** The folder was away for 5 s during a first restore, which exited 1 with "the backup lacks" a file.

**Cause.** It waited only for files under an hour old.

**Fix.** An older one counts as lost only if the manifest can be read, and the file is still missing after that. That costs two reads.

**Test.** `backup.AFollowingRestoreOfOldFilesWaitsForAMount`.
