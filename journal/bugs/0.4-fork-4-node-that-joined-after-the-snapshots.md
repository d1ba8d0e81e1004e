# A node that had joined after the snapshots wasn't heard

**Found by** the test of [named resumes](../two-histories.md). A count stayed `ok` 2 for 10. Release 0.4 has it too. **Fixed in part.**

**Cause.** Once the map's version had caught up with that node's, it passed for a removed one.

**Fix.** Its id is one that the map has yet to give, which no removed node's is. It now starts and calls, and a member that hears it has a loss of every key recorded.

**Left,** unless [its map is still ahead](0.4-branch-2-old-copies-outbid-the-intact-majority.md). It is no member, so it hands nothing back. From reading, it isn't noticed if another node has been given its id since, or the control shard has been through `accept-risk`. Left to try is to have it join again under its old id.

**Tests.** `server.ACallerWithAnIDThatWasNeverGivenShowsALostJoin` has the rule, `sim.ALostMembersCallsHaveOneLossRecorded` the record, and `server.KnownBugANodeWhoseJoinWasLostCannotHandItsEventsBack` the rest. Only real processes showed the bug itself, since the simulator has no handshake.
