# A backtest took two payments of one instant for one event

**Found by** the test of the fixes to lifetimes, on real processes. It was our own regression, and was never released.

**How it showed.** A card had two payments with the same time, in whole seconds, and with timestamps as revision numbers. A backtest's lifetime `max` was 500, where the replies had 900.

**Cause.** [A carried copy was joined](0.6-round-5-backtest-counts-a-capture-beside-its-carried-payment.md) to every other id of its key and time with a higher revision. We had thought that a wrong pairing could only hide another orphan, but here every payment has a number.

**Fix.** A carried copy whose own original is there is joined to nothing. The same test then found two carried payments joined to one capture, where they hid each other. So an id now takes only one event's carried copies.

**Left.** If only the first of two such payments has expired, the rows look exactly like a payment and its capture, and the second is hidden. Only the hash of each id could tell them apart, and an export doesn't have that.

**Test.** `backtest.ACarriedCopyHidesNoOtherEventOfItsInstant`.
