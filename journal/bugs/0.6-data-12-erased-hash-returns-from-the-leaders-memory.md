# A rebuilt node wrote an erased hash to its disk again

**Found by** the test of data flows, which searched a node's files while it was rebuilt after `erase --wait`. The hash was in its new log until its own sweep took it.

**Cause.** A sweep rewrote the files, but not the end of the log that Raft keeps in memory. A leader sends a new member those entries as they were proposed.

**Fix.** A sweep ends only once the Raft group has forgotten the entries that it covers. A member that needs them then gets them from the rewritten log.

**Cost.** At most one more sync for each sweep, on a shard so idle that its applied index wasn't on disk.

**Test.** `sim.ARebuiltNodeIsNotSentAnErasedIdentifier`. Its first form looked only after the rebuild, and passed without the fix, since the new replica had swept by then. It now looks every 10 ms.
