# A lost map retired a live shard

**Found by** the test of [named resumes](../two-histories.md). The whole cluster waited for `accept-risk`.

**Cause.** Nodes took a returning node's map for its higher version, and gave up a shard that it lacked. The control shard then went on from its own map, which had that shard.

**Fix.** A node passes over a map that lacks its own one's changes, and the control leader makes a later one. The returning node would say the same of the cluster's map, so a node does it only while a control seat confirms its version.

If the cluster has changed nothing since, it still takes the lost map. The logs of a shard that is dropped in service are then handed back whole.

**Left,** from reading. A lost map is still taken if the control shard [has long had no leader](0.4-branch-4-lost-map-still-retires-a-live-shard.md), or if it is over 32 changes ahead. We thought that this lost no event, [wrongly](0.4-branch-3-lost-map-still-splits-off-the-new-nodes.md).

**Test.** `sim.ALostMapThatRetiredALiveShardCostsNoEvents` failed before, in its case with a change.

**A lost `upgrade finish` stays lost** when its map is passed over. In the simulator the returning node went back to cluster version 1, its event came back, and the loss was recorded.
We kept that, since the nodes on older copies may run release 0.4, which a raised version would halt. The operator repeats the command.
