# A late loss missed keys that had moved

**Found by** the test of observers. After a resume from snapshots and `shards 2`, the moved keys stayed `ok` 2 for 10 events when the observer returned.

**Cause.** The loss named the shard's keys at the finding, and not at the resume.

**Fix.** A resume notes its definitions' version. If that has changed, the loss is of every key. So a change of features also flags keys that lack nothing.

**Test.** `sim.ALateLossFlagsKeysThatHaveMovedSince` fails without it.
