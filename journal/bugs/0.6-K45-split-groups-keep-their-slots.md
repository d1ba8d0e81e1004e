# `features apply` can refuse a file that 0.5 took (open)

**Found** in the list of known bugs, from [the splitting of groups](../placing-and-splitting-groups.md).

**How it shows.** A file that needs nearly all 64 groups is refused, once short windows have got groups of their own.

**Cause.** A split doesn't give its slot back. A slot can't mean two groups in neighbouring versions, so such a change would first have to wait for a backfill that joins the groups again.

**Not fixed.** Of the list's other parts, [the rounds of a drop](0.4-waiver-4-a-drops-rounds-end-early.md) are fixed, [the long log](0.4-daily-2-dropped-feature-keeps-the-long-log.md) is fixed unless every slot is taken, and [the 64 fields](0.4-B45-64-fields-for-life.md) are a stated limit.

**Test.** `feature.KnownBugSplitGroupsKeepSlotsThatALaterFileNeeds`.
