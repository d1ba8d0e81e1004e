# An audit can differ on a lifetime maximum that is flagged (open)

**Found by** a search of the counters' fresh seeds. Seed 90000089 of `counters.ABoundOutlastsAnUpgradeAndTheCopiesOfOtherRegions` fails, and did before bounds were made firm in more cases.

**How it shows.** The runs have 2 as a key's maximum, and the log has 1. Another region's bound of 1,648 flags the key, so no reply has either figure.

**Cause.** Two events of 2 were let go, since that amount had come twice and was within the bound. [The fix for such ties](0.6-ties-with-a-corrected-bound-expire.md) has one logged again when the bound is next judged, and takes that to be before they expire.
Here the window is three days and the id memory one, so a row expires a day after it is judged. The last tie was logged in hour 140, and the bound in hour 164. The tie had gone when the bound's turn came.

By reading, no value can be wrong: what is lost is within the bound, so anything below it is flagged.

**Passed over.** Keep every tie whose bound is more extreme. Equal carried amounts never outdo each other, so a flagged key that always pays the same would gain a row in each stretch, for good.

**Left to try.** Have the judge look for a carried tie when it would let one go under such a bound, as it does when it judges the bound.

**Test.** `counters.KnownBugTheBestAmountsOfAFlaggedMaximumExpireBeforeItsBoundIsJudged`.
