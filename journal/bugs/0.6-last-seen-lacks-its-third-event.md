# A lifetime `last_seen` is too early after two corrections (open)

**Found** in the work on [late copies in lifetimes](../late-copies-in-lifetimes.md).

**How it shows.** An import moves both of a key's last two events back, past a third that has expired. The value is `ok`, and too early by up to that move.

**Cause.** A key keeps only its last event and one runner-up.

**Not fixed.** No bounded number of rows gives the right value. We built one way and took it out, and [weighed three more](../late-copies-in-lifetimes.md#the-third-event-of-a-last_seen).

**Test.** `counters.KnownBugALastSeenLacksItsThirdEventAfterTwoCorrections`.
