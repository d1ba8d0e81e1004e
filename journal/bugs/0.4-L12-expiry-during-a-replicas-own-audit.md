# A sound replica failed its own audit if its log expired meanwhile

**Found by** reading the code, and confirmed in the simulator.

**How it showed.** A replica that was in doubt, or had copied its runs, audited itself. If that took longer than the id memory and five minutes, the log let go of events that the audit had yet to recount.
The replica reported "buckets differ from a recount", dropped sound runs, and left service to count its log again. With two such replicas the shard had no `ok` value meanwhile.

**Cause.** An audit held back pruning, but not expiry. Only an operator's audit noticed afterwards that it had been overtaken.

**Fix.** The log expires as of the earliest audit that is under way.

Our first plan was to give the replica's audit the operator's guard, and have it start again. But an audit that always takes that long would never have ended, and the replica would have stayed in doubt for good.
An operator's audit had that fault already, and said "try again" each time. Its guard stays for an expiry that had begun before it.

**Cost.** The log is longer by as much as an audit takes.

**Test.** `sim.AReplicaPassesAnAuditThatOutlastsItsEvents` failed before.
