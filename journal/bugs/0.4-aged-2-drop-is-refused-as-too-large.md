# A drop is refused as too large

**Found by** the test of [shortening the log on a drop](0.4-daily-2-dropped-feature-keeps-the-long-log.md), which caused it.

**How it showed.** With 198 KiB of definitions, a file that only dropped features "would take 397 KiB, and the limit is 384".

**Cause.** The size counts the understudies of the features that stay.

**Open.** No fix has been tried. Next, regroup only as many families at a time as fit.

**Test.** `feature.KnownBugDroppingTheLongestFeatureTakesMoreRoom` shows only the cause.
