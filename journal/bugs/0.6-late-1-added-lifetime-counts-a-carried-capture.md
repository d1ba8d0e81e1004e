# A lifetime `max` that is added later counts a carried capture that had lost

**Found by** the test of the fix for [carried captures](0.6-return-4-carried-capture-raises-a-restored-maximum.md), on one plain cluster. It is older than that fix. **It is open, and no fix has been tried.**

**How it showed.** `pair_max` counts captures by card and merchant. Cards pay 100, which is captured as 120. Six days later `card_max` is added, and each card pays 110. It was `ok` at 120 on all 20 cards, and the audit passed.

**Cause,** by reading. A carried copy is tagged only for the features that exist then. The backfill counts it in the new feature, and the payment that would have hidden it has expired.

**To try.** A feature could ignore every copy that was carried before it was added, since its `since` promises nothing of those. A restored cluster must then know which those are, so the copy may have to say when it was carried.

**Test.** `counters.KnownBugAFeatureThatIsAddedLaterCountsACarriedCopyThatHadLost`.
