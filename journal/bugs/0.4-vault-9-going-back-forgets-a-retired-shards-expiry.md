# Going back to 0.4 forgot a retired shard's expiry

**Found by** the test of backups, on real processes.

**How it showed.** After the nodes had run 0.4 for a moment, a new 7-day feature counted replays of expired events as `ok`. So did one after an expiry under 0.4, which was a known issue.

**Cause.** Release 0.4 keeps the gap of an expiry, but not its time.

**Fix.** When the id memory grows, a gap that is older than every former window and has no such time is taken for an expiry. We had declined this for all gaps, since a new type would wait twice as long. New types [are now marked](0.4-past-1-new-event-type-refuses-explain-at.md).

**Cost.** If that gap had another cause, the longer feature waits as if events had expired.

**Test.** `feature.ALongerFeatureCountsNoReplayOfWhatTheLastReleaseLetExpire` was the expected failure.
