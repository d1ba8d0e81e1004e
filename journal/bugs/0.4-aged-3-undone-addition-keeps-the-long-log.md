# An addition that is undone keeps the log long

**Found by** the test of [shortening the log on a drop](0.4-daily-2-dropped-feature-keeps-the-long-log.md).

**How it showed.** A window of 300 days was added, and dropped before its backfill ended. With only one of an hour left, events were still there after 40 days.

**Cause.** The new family shows no feature yet, so the drop passes over it. The short feature then moves into it, beside the hidden one.

**Fix.** A change gives up the understudies in every family that prolongs the log, so nothing moves into one.

**Cost.** None.

**Test.** `feature.AnAdditionThatIsUndoneLeavesTheLogShort` failed before the fix, also when only part of the addition was undone.
