# A call that had waited long for room got `clock_skew`

**Found by** a test of overloads, as a lead with no script. A few calls with timeouts of 8 s waited the whole time and got `clock_skew`, though the clocks were right.

**Cause.** A call that waits for room goes ahead once it has a second left. Its `as_of` was renewed only while it had more than a second left. So it was sent with a time that was 7 s old, and replicas refuse any that is over 5 s old.

**Fix.** A call keeps its `as_of` only if that will be at most 4 s old at its deadline. That is what the old condition meant for a call that had started at once.

**Cost.** None. The tester's run wasn't repeated, so it isn't shown that this was the only cause.

**Test.** `coordinator.ACallThatHasWaitedLongForRoomIsSentWithARecentTime`.
