# A salvaged node whose disk is over half full may never hand its events back

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of the core, in release 0.6.

**How it showed.** After a fork, a salvaged node copied its shard's log beside the kept one. It then logged that the disk was nearly full, and nothing freed any room.

**Cause.** The hand-back stops while the disk is nearly full, though only handing back frees it. The copy goes first, and may use all but 64 MiB.

**Left to try.** Hand back before copying, or go on handing back while the other replicas can store.

**Test.** `sim.KnownBugANearlyFullNodeNeverHandsBackItsKeptLog`, which is expected to fail. It sets the free space to what the copy would leave.
