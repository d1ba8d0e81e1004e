# A lost map still split off the nodes that held the seats

**Found by** the test of [the first fix](0.4-fork-5-lost-map-splits-off-the-new-nodes.md). After the `accept-risk` that `status` asked for, 120 of 360 events were left. **Fixed in part.**

**Cause.** A lost map was taken if it was over 32 changes ahead, or came before the control shard had resumed from a power cut.

**Fix.** A map that never gave the ids of most control seats can't descend from the node's, whatever its stamps. For 30 s after its start, a node passes over such a map without a control seat's word.
That passed in the simulator, and failed on real nodes, which also ask a peer for its map before they start. The rule now holds there too.

**Cost.** If the node's own map is the lost one, it takes the cluster's that much later.

**Left.** The lost map is still taken if the control shard stays down for longer, or if the lost history gave the same ids. A node can't wait for good, since it sees the same when its own seats are gone with a lost history.
Left to try is that the seats, once they have resumed, outbid the map of members that have left them.

**Tests.** Two cases of `sim.ALostMapDoesNotSplitOffTheNodesThatJoinedSince` failed before, and `server.ANodeDoesNotStartFromAPeersMapThatNeverKnewItsControlSeats`. `sim.KnownBugALostMapIsTakenWhileTheControlShardStaysDown` has the rest.
