# A lifetime `last_seen` is too early after two corrections (open)

**Found** in the work on [late copies in lifetimes](../late-copies-in-lifetimes.md).

**How it showed.** An import moves both of a key's last two events back, past a third that has expired. The value was `ok` for good, and too early by up to that move.

**Cause.** A key keeps only its last event and one runner-up. No bounded number of rows gives the right value.

**Fix, in part.** The recount [flags the value](../late-copies-in-lifetimes.md#the-flag-without-a-twin) until the key has a later event. That page has the cost, and the cases that are left.
Chiefly, the flag comes only with the next recompute, and an error of less than a second has none.

**Tests.** `counters.ALastSeenIsRightOrFlaggedAfterAnyCorrections` and `counters.ALastSeenIsFlaggedAfterTwoCorrections` fail without the flag.
`counters.LiveRetriesFlagNoLastSeen` and `counters.AHistoryInWholeSecondsFlagsNoLastSeen` hold it to corrections. `counters.KnownBugALastSeenIsFlaggedLateOrNotWithinASecond` shows what is left.
