# A lost history's map makes other nodes exit (open)

**Found by** the test that followed up earlier leads.

**How it showed.** Five nodes of six went back to snapshots from before a resume. The sixth had no control seat, and started just after them on its newer disk. Relays held up its links to peers, and passed its links for requests. All five exited with "this node's coordinators have taken a map of another history of the cluster", in three runs of three. Without the relays, 71 tries ended no process.

**Cause.** `Pool.dial` adopts the sixth node's map, which descends from the snapshots' map. The node itself doesn't get that map. When the control shard resumes, its new epoch forks from the coordinators' map, and `server.openNode` halts the node. So the danger lasts until the resume, and not just for a moment, as the known issues had said.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. The node could replace its coordinators in place of exiting, or they could take maps only through their node.

**Test.** None. The simulator has neither the pool nor the server, and a test with real processes would depend on timing.
