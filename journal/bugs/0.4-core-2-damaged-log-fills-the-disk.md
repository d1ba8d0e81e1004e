# A damaged log left no room for its successor

**Found by** the test of the core, on real processes.

**How it showed.** After one flipped byte on a disk that was over half full, the node filled the disk and stayed out.

**Cause.** The damaged log went only once the replica served, which needed its room.

**Fix.** It goes [as soon as the shard shows that it is whole](../giving-up-a-log.md) without it.

**Cost.** One empty log entry.

**Tests.** `sim.ADamagedLogMakesRoomBeforeItsReplicaServesAgain` found both logs before. In the script, the node is ready again.
