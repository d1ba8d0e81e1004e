# A lost map still split off the nodes that held the seats

**Found by** the test of [the first fix](0.4-fork-5-lost-map-splits-off-the-new-nodes.md). After the `accept-risk` that `status` asked for, 120 of 360 events were left.

**Cause.** A lost map was taken if it was over 32 changes ahead, or came before the control shard had resumed from a power cut.

**Fix.** A map that never gave the ids of most control seats can't descend from the node's, whatever its stamps. A node passes over such a map without a control seat's word, so one newer disk has no majority for `accept-risk`.
That passed in the simulator, and failed on real nodes, which also ask a peer for its map before they start. The rule now holds there too.

Waiting for good failed in the simulator: where most of the lost map's control seats go by it, their resume needs this node. It then takes that map after 30 s.
The seats that it has left [are taken back](0.4-twig-3-old-copies-still-cast-out-the-intact-majority.md) when they return. On six real nodes, both cases ended with all 13 events.

**Cost.** If the node's own map is the lost one, it takes the cluster's 30 s later.

**Left.** The lost map is still taken if its history [gave the same ids](0.4-fork-4-node-that-joined-after-the-snapshots.md).

**Tests.** `sim.ALostMapIsPassedOverWhileTheSeatsThatItNeverKnewStayDown`, two cases of `sim.ALostMapDoesNotSplitOffTheNodesThatJoinedSince` and `server.ANodeDoesNotStartFromAPeersMapThatNeverKnewItsControlSeats` failed before. The wait's end [gave wrong answers](0.5-histories-a-node-joined-a-resume-that-it-knew-to-be-short.md), and is gone.
