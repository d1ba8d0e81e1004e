# A node that returned after its shard had retired dropped its last events

**Found by** the check of clients' records.

**How it showed.** After `accept-risk` and `shards 1`, an absent node returned with the only copies of some events. After `accept-loss` counts were `ok` at 673 of 691.

**Cause.** The node began to delete the retired replica before it read the write-ahead log, whose records went only to replicas in the map.

**Fix.** A replica that is leaving gets its records first, and holds their release up until it has been deleted. One that takes over from a failed deletion gets them too.

**The same mistake elsewhere.**

- A replica that had caught up was deleted with its unlogged writes when its seat moved. Those from before a risk are now kept and handed back.
- A write-ahead log that couldn't be read was deleted once the other replicas served, also after an accepted risk. It now stays while a loss is open, and its node is out of service meanwhile.
- A deleted replica without a log folder dropped its writes, since `KeepLog` saves them there. It now makes the folder. `sim.ARetiredReplicaWithoutALogFolderKeepsItsLastWrites` failed before.

**Tests.** `sim.TheLastWritesOfARetiredShardAreHandedBack`, `sim.LastWritesStayUntilTheirLogIsKept`, `sim.LastWritesAreHandedBackThoughTheirLogCaughtUpBeforeItsSeatMoved` and `sim.LastWritesOutlastAReadError` failed before.
