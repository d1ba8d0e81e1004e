# A lost history's map made other nodes exit

**Found by** the test that followed up earlier leads.

**How it showed.** Five nodes of six went back to snapshots from before a resume. The sixth had no control seat, and started just after them on its newer disk. Relays held up its links to peers, and passed its links for requests. All five exited with "this node's coordinators have taken a map of another history of the cluster", in three runs of three. Without the relays, 71 tries ended no process.

**Cause.** `Pool.dial` adopts the sixth node's map, which descends from the snapshots' map. The node itself doesn't get that map. When the control shard resumes, its new epoch forks from the coordinators' map, and `server.openNode` halts the node. So the danger lasts until the resume, and not just for a moment, as the known issues had said.

**Fix.** A node's coordinators take maps only from their node. They hand it any later map that they are sent, and the node treats that as it would a peer's. So the two can't part, and the check that ended the process is gone.
The lost map is then on the node before the resume, which [the leader already copes with](../epochs.md#decisions-within-it).

| passed over | why |
| --- | --- |
| Replace the coordinators after a fork | The node would still never hear of the lost map, so nothing would flag the loss |
| Start the server again within the process | That is the same outage, and has every shard resume again |
| Ignore such maps, and wait for a peer's | After each change of features, calls would wait for the gossip |

**Cost.** A coordinator gets a new map one turn of the loop and one job later. We didn't time that.

**Test.** `server.ANodeOutlivesALostMapThatReachesOnlyItsCoordinators` puts a stand-in at a node's address, which answers only coordinators. It failed before.
