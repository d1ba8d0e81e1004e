# A mount that went away and returned within one round ruined the backup

**Found by** the test of the last fixes to backups, on real processes.

**How it showed.** The mount point was empty for about 2 s during a catch-up of a million events. That backup and every later one reported success. `restore` exited 1 with "the backup lacks files/...".

**Cause.** A round looked for the manifest only as it began. Its parts went under the empty mount point, and once the mount was back, the real manifest was replaced by one that named them.

**Fix.** A folder's `Swap` checks that each file put since the last one is there. It does so with the lock file open, so an ordinary unmount can't come between the check and the manifest. If one is missing, the round fails and is done again, with the copy of the feature file.

**Other options.** Refusing to make the backup's root does nothing where the root is the mount point, or where an earlier outage left folders under it. Listing the round's files in every store would cost a bucket a request each round, for a fault that it can't have.

**Cost.** One `stat` for each file. The stray files stay under the mount point. A backup that is ruined already isn't mended: begin a new one.

**Test.** `backup.ABackupIsWholeThoughItsMountWasAwayWithinARound` failed before.
