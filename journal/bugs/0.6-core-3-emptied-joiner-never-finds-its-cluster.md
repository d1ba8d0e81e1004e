# A joined node that loses its disk never comes back, once the nodes in its `--join` have left (open)

**Found by** the test of the core under faults.

**How it showed.** Three nodes joined through the founders, which were then replaced. One of the three was later emptied, and started with the same arguments, as the manual says. It logged "can't join the cluster yet" for as long as it ran, in three runs of three. If one founder stayed, it was back in seconds. Release 0.5 does the same.

**Cause.** `server.enroll` tries only the `--join` addresses, and the node listens only after that has succeeded. The members call a node that has lost its folder, but their calls can't reach it.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. The node could listen while it enrolls, and join through a member that calls. A node that still has its folder could also warn that none of its `--join` addresses is a member's.

**Test.** `server.KnownBugAnEmptiedNodeTakesNoCallsUntilAJoinAddressAnswers` shows the cause: the node's port is closed while it asks. It starts no cluster.
