# Making a lost change again overruled the operator

**Found by** the test of [an attempt at undone changes of features](0.4-B5-undone-change-of-features.md), which caused all three.

| find | how it showed |
| --- | --- |
| redo-1 | An accepted risk lost both a change and its rollback. A node from between the two returned, and brought the change back |
| redo-2 | A standby did so after its promotion, in both regions, though the source had rolled the change back |
| redo-3 | Starting a node made an `ok` feature `unavailable` for a day, since its changed rule waited for the gap again |

**Cause.** We took the latest file that one disk had seen for the latest that was applied. Take two histories whose surviving disks are the same, and in one of which the lost disks held a rollback. No rule on those disks is right in both.

**Fix.** The attempt is undone, with its changes to three tests.

**Test.** `sim.AnAbandonedMapDoesNotReturn` again demands that a lost change stays lost.
