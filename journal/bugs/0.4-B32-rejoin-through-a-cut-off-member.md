# A removed node took its former id from a member that was cut off

**Found by** reasoning about [an earlier fix](s4-history-3-rejoin-through-an-old-map.md). The node then stayed out until it was emptied again.

**Cause.** If its join got no answer, it went by the first member's map, though other `--join` addresses knew better.

**Fix.** It first asks them all. If one has a later map without that id, it goes on to join through the next.

**Cost.** Without a control majority, an emptied node starts up to 2 s later if one of those addresses is silent.

**Tests.** `server.ARemovedNodeRejoinsThoughItsFirstMemberIsCutOff` failed before.

**Left.** If all the members that it reaches are cut off, they look like a cluster that needs this node for its control majority: `server.KnownBugARemovedNodeThatReachesOnlyCutOffMembersStaysOut`.
It could note that its id is unconfirmed, and start over once it hears of the removal. That would have a node empty its own folder, and wasn't built.
