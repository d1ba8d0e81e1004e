# Release 0.4 drops a waiver

**Found by** the test of [the fix for accepted losses](0.4-daily-4-retirement-extends-an-accepted-loss.md), as waiver-3 and waiver-6.

**How it showed.** A loss was accepted on 0.5. The nodes then went back to 0.4 and forward again, or the `backup`, `export` or `import` of 0.4 carried the history elsewhere. A later feature was `ok` with 3 events of 5, as on 0.4.

**Cause.** Release 0.4 doesn't know the member `waived`, and writes definitions and notes without it.

**It was left open.** Leaving the gap where 0.4 reads it would survive both. But 0.4 would then flag the features whose loss was accepted, at its next note, and it writes the same definitions for a loss as for an import that filled the gap.

**Test.** `feature.KnownBugALossThatTheLastReleaseAcceptedExtendsToLaterFeatures`.

**Since fixed.** [Such a closing is now taken for a loss](0.4-daily-4-retirement-extends-an-accepted-loss.md), and `feature.AClosingOfUnknownKindHelpsNoLaterFeature` has replaced that test.
