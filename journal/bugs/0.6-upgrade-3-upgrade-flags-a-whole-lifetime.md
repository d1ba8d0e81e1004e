# The upgrade made a sound lifetime `unavailable`

**Found by** the tests of the upgrade and of copies, on real processes, in [the fix that made gaps flag](0.6-rules-1-lifetime-is-ok-across-an-open-gap.md). No release had it.

**How it showed.** A lifetime `max` was `ok` on 0.6, and `unavailable` from the first upgraded node on. It took a planned switch to a standby that was older than its source, or a gap that the windows had passed.

**Cause.** 0.6 stored a later `since` in the member that now meant an open gap. The fix read the maps of 0.6 by the new meaning.

**Fix.** The definitions say which meaning they have. Finishing the upgrade changes that, and keeps each `since` as 0.6 stated it.

**Cost.** A gap that was open under 0.6 never flags the feature. Its `since` is after that gap, so the value claims nothing false.

**Test.** `control.TheUpgradeFlagsNoLifetimeWhoseSinceAGapHadMoved`.
