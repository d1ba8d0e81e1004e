# `explain --at` missed the last events before an outage

**Found** by a new test of expiry, whose clock leapt just after an event. On real processes, five events were stored, all nodes were killed, and they started three minutes later. The reply of 5 was explained as 0, in 2 tries of 3.

**Cause.** The search ended at the entries of 70 s after the time in question. An acknowledged event that was only in the write-ahead logs is logged when its shard next has a leader, however late.

**Fix.** The search goes on for 70 s from the first entry after that point. The same trial then gave 5 in all three.

**Cost.** It looks up the key in up to 70 s more of the log. An event that waits longer while its shard logs others would still be missed; we know of no such case.

**Test.** `sim.AnEarlierValueHasAnEventThatWasLoggedOnlyAfterAnOutage` got 1 for 6.
