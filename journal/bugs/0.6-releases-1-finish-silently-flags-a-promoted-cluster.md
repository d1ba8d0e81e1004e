# `upgrade finish` flagged a once-promoted cluster without a word

**Found by** the test of earlier releases, which followed the steps from 0.5 to the letter. No release had it.

**How it showed.** A cluster that 0.4 or 0.5 had promoted was `ok` on the new release. `upgrade finish` exited 0, and its features were then `unavailable` for up to their whole windows.

**Cause.** That is [the flag for a possible hole](0.6-leads-4-standby-keeps-a-hole-from-before-the-finish.md). Only the steps from 0.6 warned of it, and the restore that avoids it must come first.

**Fix.** The command refuses, names the features, and says what to restore. A cluster without such a backup finishes with `--yes`, and is flagged as before. The admin API doesn't refuse.
`status` also said that the nodes "can still go back", which holds only for release 0.6. It now says so.

**Test.** `backup.ARegionThatMayHaveBeenPromotedWithAHoleIsFlaggedWhenItsUpgradeIsFinished` checks that the features which would be named are those that get flagged. `velocity.AFinishThatWouldFlagFeaturesNeedsAYes` checks the refusal.
