# A removed node took its former id from a member that was cut off

**Found by** reasoning about [an earlier fix](s4-history-3-rejoin-through-an-old-map.md). The node then stayed out until it was emptied again.

**Cause.** If its join got no answer, it went by the first member's map, though other `--join` addresses knew better.

**Fix.** It first asks them all. If one has a later map without that id, it goes on to join through the next.

**Cost.** Without a control majority, an emptied node starts up to 2 s later if one of those addresses is silent.

**Tests.** `server.ARemovedNodeRejoinsThoughItsFirstMemberIsCutOff` failed before.

**If all the members that it reaches are cut off,** they look like a cluster that needs this node for its control majority. So it must start under the id that they know.
It now goes on asking the map's members to add it, until the control shard answers. That changes nothing for a member. A removed node gets a new id, salvages its own folder, and starts over within the process.
We had held back from having a node empty its folder, and a salvage deletes no log. Starting over at any word of a removal would have been wrong, since a node that an operator removes later must stay out.
`server.ARemovedNodeThatReachesOnlyCutOffMembersJoinsAnew` shows it.

**Left.** Only the process knows that its id is unconfirmed. If it is restarted before the control shard has answered, it says that it was removed, and needs an empty folder again.
