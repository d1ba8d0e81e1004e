# The proxy kept an event without features that a standby had refused

**Found by** the test of clients and libraries, on real processes.

**How it showed.** An event whose type is only in `reset_on` was answered `unknown` by a standby's proxy, and resent. A promotion would have stored it.

**Cause.** The resender looked for the reason among the reply's features, and there were none. A revoked token and a wrong clock were missed in the same way.

**Fix.** As for [the flag `erasing`](0.6-history-2-proxy-gives-up-events-that-touch-an-erasure.md): the call has its own cause.

**Cost.** None.

**Tests.** `client.AnEventThatIsNotHeldKeepsItsOutcome` has each cause, with features and without.
