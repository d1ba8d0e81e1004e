# Dropping the longest feature didn't shorten the log

**Found by** the test of daily operations on an aged cluster.

**How it showed.** With only a window of an hour left, the log still kept events for 62 days, although the operator had confirmed their expiry.

**Cause.** A family never changes, so a dropped feature is counted, hidden, while any other in its family is shown. The retention includes it.

**Fix.** If a family's hidden features need more of the log than every shown one, the change [regroups](../regrouping.md) its other features into a new family. They stay `ok`, and the log shortens only once the old family has gone. `diff` gives the retention that follows.

Leaving hidden features out of the retention would be less code. But their counts would outlive the events that they are recomputed from, and nodes of 0.4 would work out another retention from the same definitions.

**Cost.** Such a drop now takes a backfill, as far back as the features that move need. If there are more such families than free slots, it takes several, one after another.

**The rest.** A group wasn't replaced if it dated from before an accepted risk, or if the log didn't cover its features, and nothing tried again. Such a group is now a misfit, which an idle cluster replaces once it safely can.
The definitions date each risk for that, from cluster version 4. A risk from before then is dated by the next backfill. Only with all 64 slots taken does the log still stay long, as `feature.KnownBugADropShortensNothingWhileEverySlotIsTaken` shows.

**Tests.** `feature.DroppingTheLongestFeatureOfAFamilyShortensTheLog` and `ADropShortensTheLogInRoundsIfFewSlotsAreFree` failed before the fix. `ADropMovesNoFeatureNeedlesslyOrAtACost` has the limits, and `ADropShortensTheLogOnceARiskOrAGapNoLongerMatters` the rest.
`ANameUsedAgainCarriesNothingOver` now waits for the regrouping, and `TheLogIsKeptForAHiddenFeatureAndForOneThatIsAdded` counts the understudy.
