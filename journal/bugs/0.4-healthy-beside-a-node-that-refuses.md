# `status` said `healthy` beside a node that refused every call

**Found by** the test of [the fix for a spare node's wrong clock](0.4-again-3-seatless-node-refuses-but-stays-ready.md), as a lead.

**How it showed.** A node without seats had a wrong clock, or had yet to reach another member. `status` printed its problem, but its JSON had `healthy: true`, which says that every node can write.

**Cause.** `healthy` asked only for each node's disk, and for each seat.

**Fix.** It also asks that no node reports a problem.

**Test.** `admin.AClusterIsNotHealthyWhileANodeRefusesCalls` failed before.
