# A returning disk's last events lost the type or field that a risk had undone

**Found by** the check of clients' records.

**How it showed.** `accept-risk` undid a new event type. The absent node handed its log back, and the count was `ok` at 695 of 730. A new field's sum was low too.

**Cause.** After an accepted risk, a log that differed was kept without its unlogged writes. Those were logged in the new history under their abandoned definitions, which nothing translates.

**Fix.** They always go with such a log, and are imported with it. Each divergence now costs a purge of the write-ahead log.

**A fix that fell short.** At first they went with a damaged log only if the map had abandoned their definitions. A node that found the damage before it reached a peer didn't know that yet, and logged them as they were.
They now go with every log that is set aside, whatever the map says. So a damaged log costs a purge too.

That left one more way in. A process that stopped between noting the damage and setting the log aside left that to the next one's first opening, which knew nothing of the writes.
That opening now fails as on fresh damage, so the replica plans the repair in the one usual way.

**Left.** From reading, such writes are still logged as they are if a power cut took all that differs from their log.
It didn't show in the simulator. We cut the power straight after such a write, with three seats and with five, and the field came back each time.
With five we also kept the change out of one replica's log, by losing its Raft messages or stalling a sync. That replica then took no such write. It refuses definitions that it hasn't applied, and Raft applies only saved entries.

**Tests.** `sim.LastWritesKeepAFieldThatTheRiskUndid`, `sim.LastWritesKeepAnUndoneFieldIfTheDamageIsFoundFirst` and `sim.LastWritesKeepAnUndoneFieldIfTheirNodeStopsBeforeItSetsTheLogAside` each failed before.
