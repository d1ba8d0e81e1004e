# An addition that is undone keeps the log long

**Found by** the test of [shortening the log on a drop](0.4-daily-2-dropped-feature-keeps-the-long-log.md).

**How it showed.** A window of 300 days was added, and dropped before its backfill ended. With only one of an hour left, events were still there after 40 days.

**Cause.** The new family shows no feature yet, so the drop passes over it. The short feature then moves into it, beside the hidden one.

**Open.** No fix has been tried. Next, give up a family that has only understudies left.

**Test.** `feature.KnownBugAnAdditionThatIsUndoneKeepsTheLogLong`.
