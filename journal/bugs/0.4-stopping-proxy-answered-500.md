# A stopping proxy answered 500

**Found by** reading. A request whose body came in the last second of a slow stop got `internal`, with no outcome.

**Cause.** After 5 s the proxy closed its Go clients, to end the calls in flight. A closed client returns an error, which HTTP took for a fault of its own.

**Fix.** It closes only their connections, as a node does, so later calls are `refused` and flagged. That costs nothing.

**Test.** `server.AProxyWhoseDrainRunsOutFlagsALateRequest`.

**Two leads beside it** were left as they are. The proxy reads its token once, which the manual now says, and [a revoked one is reported](0.4-B48-misleading-reasons.md).
Its probes ignore its links by design: they would otherwise take every scorer's pod out of service in an outage, when flagged answers are wanted.
