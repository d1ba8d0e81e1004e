# A demotion waits for as long as keys move

**Found by** a reading of the code. **Open.** No answer is wrong: `demote` says what it waits for, and the cluster takes events meanwhile. A restore's wait now has a message and a limit, from [its one loop of retries](0.4-backup-12-long-restore-never-retries.md).

**Cause.** A fence is a version of the definitions, and so is each step of a backfill or a move. A shard keeps the progress of one version only.

**Considered, and not built.** A fence in the middle would begin the step's replay again, and would itself end only with that replay. The next thing to try is a fence that shards log and report apart from the definitions.

**Test.** `backup.KnownBugADemotionDoesNotWaitForKeysToMove`.
