# A drop ends a following restore

**Found by** the test of [shortening the log on a drop](0.4-daily-2-dropped-feature-keeps-the-long-log.md), which caused it.

**How it showed.** A standby with 40 groups met a drop and an addition together. `restore --follow` exited with "more than 64 groups", though 46 remain in the end. A later run worked.

**Cause.** The drop's regrouping takes the freed slots, and the restore takes the refusal for final.

**Open.** No fix has been tried. Next, have it wait for that regrouping. We kept the fix, since the bug that it ends takes only plain use.

**Test.** `feature.KnownBugDroppingTheLongestFeatureTakesMoreRoom` shows only the cause.
