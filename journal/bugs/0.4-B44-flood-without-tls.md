# Without TLS, one caller's flood gets others refused

**Found** in the list of known bugs, and now shown for connections. **It was left open.**

**Cause.** Connections, memory and windows are shared out by token. Without TLS there are none, so all callers are one.

**Weighed, and not built.** Shares by source address. Callers behind one balancer or on one machine would still be one, and a fleet of scorers would each get a window and frames of their own, which undoes both the bound on a flood and the batching.
Unchecked names in place of tokens would work for callers that send them, and are a new feature.

**Test.** `server.LimitWithoutTLSOneCallerCrowdsOutTheRest`.

**Since then** it is listed as a [limit](../../docs/limits.md).
