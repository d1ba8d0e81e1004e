# An upgraded backup made a standby of 0.4 close a real gap

**Found** by the test of [the fix for pairs on two releases](0.4-regions-8-mixed-pair-reopens-a-closed-gap.md); no release had it. A third region on 0.4 said `ok` 1 for 7 after a dropped type was put back.

**Cause.** Release 0.4 doesn't count the types that it passed over as a lack of its own, so no end in `closed_gaps` is safe for it.

**Fix.** The member is no longer written. Such a standby keeps its flag.

**Test.** `backup.AStandbyFollowsAGapThatTheLastReleaseClosed`.
