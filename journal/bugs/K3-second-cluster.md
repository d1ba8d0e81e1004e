# K3 and members-2: emptied first nodes founded a second cluster, and a standby never found its own

**Found by** earlier testers on real processes. Three drained nodes with new disks answered `ok` 0 while the members were up. A standby that had been down while every seat moved
answered `unavailable` for good, behind a passing `/readyz`.

**Cause.** Both relied on being called, and nobody calls a node without a seat. A call that did come was refused, since the caller wasn't in the callee's map.

**Fix.**

- Each member calls the next nodes in the map's order once a second, until two answer, and sends its map to those that don't.
- A link from an unknown member with a later map is admitted, for maps only. So an emptied node joins its cluster by itself, where it used to log that it needed `--join`.
- A node with only its settings takes part in nothing for its first 400 ms, or once it knows of a later map. Before, only the founder waited, and it needn't be the node that was called.
- If the call comes after the founding, from a node that the new cluster doesn't have, the called node answers nothing for as long as such calls come.
- A node without replicas is ready only once a member has answered it.

| option | outcome |
| --- | --- |
| The control shard's leader calls the silent nodes | Not built: there is no leader when the emptied nodes had the control seats |
| Every control seat calls every node | Not built: 1,500 links for 300 nodes |
| The witness remembers that this folder was a member | Not built: a restore empties the same folders on purpose |
| Stop for any caller with another cluster id | Not built: one stray folder of a former cluster would stop the restored one |
| Stop only for a caller whose control shard has a leader | Wrong on paper: in the plain form of this bug the control seats are the emptied nodes |

**What is left.** Members that are all down or cut off can't be told from members that never existed, so the second cluster answers from zero until one of them calls.

The first version stopped at one answer. A tester (trust-4) killed that one caller just before the emptied nodes started, and they founded a cluster in the two seconds that the next took to notice.
Two callers that fail together still leave that gap.

**Cost.** Two more links for each node. A node of a former cluster that is started by mistake, and whose name the restored cluster lacks, stops the nodes that it calls until it is stopped.

**Tests.** `sim.ANodeThatIsDownIsCalledByTwoMembers`, and in `growth`: `EmptiedFirstNodesAreCalledBackIntoTheirCluster`, `ASecondClusterStopsAnsweringWhenTheFirstCalls`, `AStandbyThatWasDownWhileEverySeatMovedIsFound`, and
`KnownBugEmptiedFirstNodesCountFromZeroUntilAMemberCalls`. `TheFirstNodesFoundNothingAfterLosingTheirFolders` looked for the advice to use `--join`; it now demands that they find the cluster and wait for an operator.
