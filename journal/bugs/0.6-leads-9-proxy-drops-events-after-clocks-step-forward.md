# After all clocks stepped forward, a proxy kept no events

**Found by** a test of the leads that earlier reading had left, on real processes.

**How it showed.** All clocks stepped 10 s forward. Half a minute later there was an outage, and the proxy refused its ten events and kept none.

**Cause.** Stamps were judged by readings from before the step, of which one was renewed each minute.

**Fix.** [Nodes now judge every stamp](../judging-stamps.md) by their present clocks. Whether an event is kept no longer depends on what the client believes.

**Cost.** Events that are already held when all clocks step are given up, since their stamps were wrong by the new time.

**Tests.** `client.AResendIsStoredIfAndOnlyIfItsStampWasRight`, `client.NoFailureHandsOutAStampWhileTheClockIsInDoubt`.
