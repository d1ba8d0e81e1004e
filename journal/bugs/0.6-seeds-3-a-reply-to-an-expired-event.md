# The oracle misjudged a reply to a copy of an expired event

**Found by** a search of the counters' seeds 1 to 1,826, for another purpose. Seed 1577 failed.

**How it showed.** An event had three stored copies with one time: two of revision 2, and one of revision 0 with an amount of 0. A fourth, of revision 3, was scored 65 days later without being stored.
Its sum was 0, where the oracle wanted the amount of revision 2.

**Cause.** The oracle was wrong. Both copies of revision 2 had left the log, so the counters went by revision 0, as [the manual](../../docs/counting.md#copies-that-differ) allows.
The oracle ranks only stored copies while none is forgotten. But when it worked out what may be left after forgetting some, it put the scored copy among them. That has the highest revision, so it won in every remainder.

**A wrong guess.** We first took the second copy to be in the log, since the failure's report says only whether a copy was pruned.

**Fix.** A remainder has only stored copies, and the scored one stands for the event only if none is left. That also rules out a figure which the oracle used to allow: that of an unstored copy beside stored ones.

**Test.** `counters.AReplyToACopyThatIsNotStoredGoesByTheRememberedOnes`.
