# An heir that had run short of room kept a dead node's seat from any other node

**Found by** the test of the [checks for room](0.6-replacement-onto-too-small-a-disk.md), which had caused it. No release had it.

**How it showed.** `node replace` of a dead node was accepted, and then the heir lost a little of its disk. The last seat stayed with the dead node, beside a node with 4 GB free.

**Cause.** `placement.successor` chose the heir whatever its room. The controller begins no move that doesn't fit, so it dropped that step in every round.

**Fix.** An heir without room is passed over, and the seat is placed like any other. Only the forecast for a command still gives the heir every seat, so that naming too small a one is refused.

**Cost.** A copy that is under way counts in full, though part of it is on the disk already. So an heir with barely enough room can lose a seat to another node that has plenty.

**Test.** `control.SeatsThatDoNotFitOnAnHeirGoToANodeWithRoom` fails without the fix.
