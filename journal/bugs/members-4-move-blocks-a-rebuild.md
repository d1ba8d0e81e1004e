# members-4: a node that died during a move was never replaced

**Found by** an earlier tester on real processes.

**Cause.** A running holder is stopped only while both other seats serve. A shard moves one seat at a time, and a move ended only if its target was silent. Each rule is right, and together they wait for each other.

**Fix.** The planner calls a move off once it can't end without a node that is dead, or is gone and being removed. That node's seat is rebuilt, and the move is planned again.
Calling it off after 15 s of silence would have been simpler, but a reboot would then throw a long copy away.

**Test.** `sim.AMoveGivesWayToRebuildingADeadNodesSeat`. The simulator's seeds had missed it because every node comes back before they judge.
