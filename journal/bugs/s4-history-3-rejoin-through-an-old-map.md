# s4-history-3: a removed node joined again under its former id, and stayed out

**Found by** the tester who recorded histories, half a second after a removal. The last release does it too.

**How it showed.** A standby was emptied, removed, and started at once with `--join`. It never became a member, and a restart exited 1 until its folder was emptied again.

**Cause.** The member that it asked still listed it. A listed node sent no join, so that a member which has lost its folder needs no control majority.

**Fix.** It always sends the join, which changes nothing for a member, and then waits for a map with the id that the control shard gave. Only if that shard doesn't answer within 2 s does it go by the member's map.

**What is left.** A member that is cut off since before the removal can't be told from one in a cluster without a control majority. The node then says that it was removed, and must be emptied again. Since 0.5, [any other `--join` address can tell](0.4-B32-rejoin-through-a-cut-off-member.md).

**Cost.** An emptied joined node starts up to 2 s later while the control shard has no majority.

**Tests.** `server.AJoiningNodeLeavesAMemberWhoseMapLags` failed before in its second case. `AnEmptiedMemberJoinsWithoutAControlMajority` guards the other side.
