# After all clocks step back, every call is refused for about the length of the step (open)

**Found by** the test that followed up earlier leads.

**How it showed.** The clocks of three nodes were an hour ahead for 13 s, and were then set right. Every event was `refused` and every read `unavailable` (`clock_skew`), while `/readyz` and `status` showed a healthy cluster. Restarting the nodes didn't help. A step back of 60 s cost 38 s, and one of 20 s cost nothing. Release 0.5 does the same.

**Cause.** `Path.cannotAnswer` refuses a call whose time is before the counters' horizon. The horizon is 10 s before the log's time, and never goes back. So the outage should last until the clocks reach the wrong time again.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. The counters may have dropped buckets by the wrong time, so moving the horizon back isn't enough: they would have to be recomputed, and flagged where the log has expired. Short of that, `status` and `/readyz` could name the cause.

**Test.** `sim.KnownBugCallsAreRefusedLongAfterAllClocksAreSetRight` steps by two minutes. The same scene stores the event after a step of 5 s.
