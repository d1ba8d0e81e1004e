# A corrected lifetime max lacked its runner-up

**Found by** the test of the manual's known weak spots.

**How it showed.** A card paid 90000 by mistake, and then 800. Ten days later the mistake was corrected to 90 by an import. The `max` was `ok` at 90.

**Cause.** The 800 had expired, since the 90000 was carried. Nothing noted that the value had rested on that.

**Fix.** The carried amount goes on bounding the forgotten events, and a value below it is `unavailable` (`correcting`). [The design](../late-copies-in-lifetimes.md#the-flag) has the options, and what is left.
`top` leaves such a key unranked, and `export buckets` gives it null.

**Cost.** The key has no value until it has as large an amount. A read of a lifetime `max` or `min` has one more comparison. Corrections are logged under a new form of id, from cluster version 4.

**Tests.** `counters.ALateCopyGivesALifetimeItsRightValueOrAFlag` and `sim.ALateCopyLeavesALifetimeRightOrFlaggedForGood`.
