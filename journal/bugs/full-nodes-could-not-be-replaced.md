# Nodes that were all nearly full couldn't be replaced

**Found** as a tester's lead, from reading, and then shown in the simulator.

**How it showed.** With all three holders nearly full, draining one started no move, though larger nodes had joined. Replicas hold the same data, so disks of one size fill together.

**Cause.** A node that took no writes sent no reports, so that it would get no seats and in time lose its own. The planner then saw no serving majority to hand a seat over. Such a node's word on a new address, or on a removed node that it still relies on, was missing too.

**Fix.** A nearly full node reports, and says so. It still counts as silent for getting and losing seats. A disk that fails or hangs still reports nothing.

**Cost.** One more flag in a report.

**Test.** `sim.NodesThatAreAllNearlyFullCanBeReplaced` failed before.
