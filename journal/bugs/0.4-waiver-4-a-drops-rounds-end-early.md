# A drop's rounds can end early

**Found by** the test of [the fix for drops in many groups](0.4-daily-2-dropped-feature-keeps-the-long-log.md), as waiver-4 and waiver-5.

**How it showed.** The longest feature was dropped from 40 groups, which takes several rounds. Beside a node of 0.4, or if 12 groups were added meanwhile, most kept their hidden feature and so the long log. Values stayed right. Release 0.4 never shortens the log for such a drop.

**Cause.** Only the end of a backfill that did nothing else begins the next round, and only on 0.5.

**Open.** No fix was tried. Beginning a round after any backfill would never end for a group that can't be replaced. The next change of features goes on with the rounds.

**Test.** `feature.KnownBugAnAdditionEndsTheRoundsOfADrop`, for the addition.
