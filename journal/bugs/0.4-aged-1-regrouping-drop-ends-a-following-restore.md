# A drop ends a following restore

**Found by** the test of [shortening the log on a drop](0.4-daily-2-dropped-feature-keeps-the-long-log.md), which caused it.

**How it showed.** A standby with 40 groups met a drop and an addition together. `restore --follow` exited with "more than 64 groups", though 46 remain in the end. A later run worked.

**Cause.** The drop's regrouping takes the freed slots, and the restore takes the refusal for final.

**Fix.** The step with which a standby makes room regroups nothing, and gives up a regrouping that is under way. The addition that follows regroups with the slots that are left. If replaced families still hold the slots, the restore waits for them to go.

**Cost.** It loads nothing during that wait, which lasts until the standby's present backfill ends.

**Test.** `backup.AStandbyTakesAnAdditionThatFollowsADropInManyGroups` failed before the fix.
