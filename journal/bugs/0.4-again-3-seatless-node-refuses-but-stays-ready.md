# A node without seats refused every call, and stayed ready

**Found** by the test of [the fix for slow clocks](0.4-overload-1-slow-clock-node-still-stamps.md); no release had it. A spare node that was 2 s behind answered `clock_skew`, as it should,
but passed `/readyz` and `/routez`. A load balancer would have gone on sending it calls.

**Cause.** The probes asked only the node's replicas, and it had none.

**Fix.** Both probes fail while the node knows its clock to be wrong, and `status` names the clock.

**Test.** `server.ANodeThatRefusesCallsForItsClockSaysSo`.
