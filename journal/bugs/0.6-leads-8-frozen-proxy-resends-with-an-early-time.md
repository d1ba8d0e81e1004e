# A proxy whose machine had stood still resent events with too early a time

**Found by** a test of the leads that earlier reading had left, on real processes. A second reading of 0.6 had suspected it, when a test was loosened.

**How it showed.** A proxy stood still for 8 s, with both its clocks. Ten payments timed out, its wall clock was set right, and the resends were stored 8 s early. The count of 5 s was `ok` 0.

**Cause.** The readings of the nodes' clocks were carried on by the monotonic clock, which had stopped too. A resend carried its stamp as an ordinary time.

**Fix.** A resend keeps its stamp as a stamp, and says how old it is. [Nodes now judge every stamp](../judging-stamps.md).

**Cost.** A reply that no node has answered still has the early `time`, since nothing on such a machine can know. The proxy's own resend of it is refused.

**Tests.** `client.AResendIsStoredIfAndOnlyIfItsStampWasRight` replaces the loosened test. It is stricter than the one before that, since it needs no earlier refusal. `client.NodesTakeNoStampOfAWrongClockNorItsResend` uses real nodes, and `sim.RuleNodesStoreNoWrongStampAndGiveUpNoRightOne` both ways to them.
