# A returning disk's last events lost the type or field that a risk had undone

**Found by** the check of clients' records.

**How it showed.** `accept-risk` undid a new event type. The absent node handed its log back, and the count was `ok` at 695 of 730. A new field's sum was low too.

**Cause.** After an accepted risk, a log that differed was kept without its unlogged writes. Those were logged in the new history under their abandoned definitions, which nothing translates.

**Fix.** They always go with such a log, and are imported with it. Each divergence now costs a purge of the write-ahead log.
They go with a damaged log too, if the map has abandoned their definitions.

**Left.** Such writes are still logged as they are if their log is set aside as damaged before the node has the newer map.
`sim.KnownBugLastWritesLoseAnUndoneFieldIfTheDamageIsFoundFirst` cuts the node off for its first three seconds. Without that cut the fields came back. It wasn't run on real nodes, and no fix was tried.

From reading, the same follows if a power cut took all that differs from their log.
It didn't show in the simulator. We cut the power straight after such a write, with three seats and with five, and the field came back each time.
With five we also kept the change out of one replica's log, by losing its Raft messages or stalling a sync. That replica then took no such write. It refuses definitions that it hasn't applied, and Raft applies only saved entries.

**Test.** `sim.LastWritesKeepAFieldThatTheRiskUndid` failed before.
