# A demotion waited for as long as keys moved

**Found by** a reading of the code. No answer was wrong, but a planned switch couldn't begin during a backfill, or in the weeks that a shard can take to retire.

**Cause.** A fence is a version of the definitions, and so is each step of a backfill or a move. A shard kept the progress of one version only, and reported a version's end only with its replay's.

**Fix.** From `upgrade finish` on, a fence in the middle is a version that `resumes` the one before. Shards keep how far they have replayed, and report at least 1% once they have drained. That ends the fence, and the replay goes on.
New fields and types are dated at that moment. Otherwise the final backup wouldn't say until when its events lack them, and the standby would go by its own date.

| option | outcome |
| --- | --- |
| A plain fence in the middle | Begins the replay again, and ends only with it |
| A fence that shards log apart from the definitions | Replicas know a frame's age only by its definitions, so every frame would have to change |
| A version that keeps the progress | Chosen |

**Cost.** The replay also takes in what was logged since its step began, and its percentage starts again for the rest. A source that is demoted before a longer window's backfill has ended can't say how far back that is whole. The standby then keeps the gap of its own log, as if it had been the active one.

A restore that must note one of its source's gaps still waits for a backfill or a move, as an import does. It says so, and `--wait` limits it.

**Tests.** On real processes with 600,000 events, `demote` took 1.6 to 1.7 s during a growth, a shrink and a new field's backfill, and the counts that were read afterwards were right in both regions.
`sim.ADemotionEndsInAnyStepOfAMoveOfKeys` and `backup.ADemotionDoesNotWaitForKeysToMove` failed before. `rollout.OnlyAFenceKeepsTheProgressOfTheBackfillBeforeIt` has the progress.
