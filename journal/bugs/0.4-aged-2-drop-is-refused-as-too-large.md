# A drop is refused as too large

**Found by** the test of [shortening the log on a drop](0.4-daily-2-dropped-feature-keeps-the-long-log.md), which caused it.

**How it showed.** With 198 KiB of definitions, a file that only dropped features "would take 397 KiB, and the limit is 384".

**Cause.** The size counts the understudies of the features that stay.

**Fix.** The limit leaves out families that show no feature, since each either takes another's place or goes. So that this holds, features move to such a family only if their former one can go.

**Cost.** During a change, definitions may take three times the limit, as a standby's already could.

**Tests.** `backup.ADropIsNotRefusedAsTooLarge` and `feature.ADropDoesNotSplitAFamilyThatOnlySomeFeaturesCanLeave` failed before the fix.
