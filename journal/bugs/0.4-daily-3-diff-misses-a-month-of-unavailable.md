# `features diff` didn't warn of a month without a feature

**Found by** the test of daily operations on an aged cluster.

**How it showed.** Without a warning, an edit of a completed feature made it `unavailable` for 30 days. So did, for less long, a window between the former longest and a newly added one, and a calendar day beside 24 hours.

**Cause.** `diff` had a rule of its own: that the log is whole for the present longest window. The backfill goes by what the shards kept under earlier definitions, and by id memories too.

**Fix.** `diff` runs the backfill's own arithmetic, for the least that the log can have. It takes that from the present windows, and from [`LogFrom`](0.4-daily-4-retirement-extends-an-accepted-loss.md). The warning now gives the time.

**Cost.** It can't tell whether any event has expired yet, so it also warns on a young cluster, and says "if". A lengthening whose backfill 0.4 ended left no `LogFrom`, but the lengthened feature's own gap shows the same time, and `diff` goes by that. We had meant to warn whenever the expiry is unknown, which would have warned every young cluster at each change.

**Tests.** `feature.DiffWarnsOfTheFeaturesThatAnAgedLogCannotCover` failed in all three forms before the fix. `feature.DiffWarnsOfWhatExpiredBeforeTheFourthReleaseLengthenedAWindow` is for 0.4's.
