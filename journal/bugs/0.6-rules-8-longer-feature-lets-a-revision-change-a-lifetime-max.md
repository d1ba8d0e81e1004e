# A longer feature let a live revision change a lifetime max

**Found by** the test of the counting rules.

**How it showed.** A payment of 10000 was captured at 12000, and expired, since its card had a larger one of 11000. Then a 30d feature with `revisions: latest` was added, and a fraud label came as a revision with the amount 12000. The lifetime `max` became 12000.

**Cause.** The greatest age of a live revision followed the longest such window at once, though the log didn't reach so far back. The revision passed for a new event.

**Fix.** If a lifetime `max` or `min` takes the event's type, a live revision may be only as old as the log is known to be whole: as the features that are filled reach, and as the last backfill found it.
An older one gets `invalid_time`. Other types keep the full age, since a windowed feature that lacks the event is flagged anyway.

**Cost.** Such revisions are refused until the log has grown to the new window. The check runs only for a revision that is older than the id memory.

**Left.** The caller's process makes this check, so a Go client or a proxy of 0.6 still sends such a revision.

**Test.** `intake.ARevisionIsRefusedOnceALifetimeMaxMayHaveForgottenItsEvent`.
