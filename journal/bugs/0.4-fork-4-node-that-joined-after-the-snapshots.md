# A node that had joined after the snapshots wasn't heard

**Found by** the test of [named resumes](../two-histories.md). A count stayed `ok` 2 for 10. Release 0.4 has it too. **Fixed in part.**

**Cause.** Once the map's version had caught up with that node's, it passed for a removed one.

**Fix.** Its id is one that the map has yet to give, or has under another name, which no removed node's is. It now starts and calls, and a member that hears it has a loss of every key recorded.

It is then [taken back](0.4-twig-3-old-copies-still-cast-out-the-intact-majority.md), and hands back its events.

**Left,** from reading. It stays out if its name or address is in use. It isn't even noticed if another node has been given its id [before it starts](0.4-joiner-1-lost-joiners-run-as-a-second-cluster.md), or the control shard went through `accept-risk` before it called.
Its id is in its folders' labels and its Raft ids, so it can't simply take another. We didn't try that.

**Tests.** `server.ACallerWithAnIDThatWasNeverGivenShowsALostJoin` and `server.ACallerWhoseIDIsAnothersShowsALostJoin` have the rule, `sim.ALostMembersCallsHaveOneLossRecorded` the record, and `cluster.KnownBugALostJoinerWhoseIDWasGivenAgainStaysOut` the rest. Only real processes showed the bug itself, since the simulator has no handshake.
