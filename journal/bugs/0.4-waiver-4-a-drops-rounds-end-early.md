# A drop's rounds can end early

**Found by** the test of [the fix for drops in many groups](0.4-daily-2-dropped-feature-keeps-the-long-log.md), as waiver-4 and waiver-5.

**How it showed.** The longest feature was dropped from 40 groups, which takes several rounds. Beside a node of 0.4, or if 12 groups were added meanwhile, most kept their hidden feature and so the long log. Values stayed right. Release 0.4 never shortens the log for such a drop.

**Cause.** Only the end of a backfill that did nothing else begins the next round, and only on 0.5.

**Fix.** A group that a dropped feature keeps long is now a misfit, so an idle cluster goes on with the rounds. It waits while a group can't be replaced, so the rounds don't run for ever.

**Test.** `feature.TheRoundsOfADropGoOnAfterAnAddition`.
