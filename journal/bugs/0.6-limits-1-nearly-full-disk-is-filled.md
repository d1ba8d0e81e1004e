# While one node was down, failed writes filled another's nearly full disk

**Found by** the test of limits, in release 0.6.

**How it showed.** One node was dead, and another had 250 MiB free. Events were `unknown` instead of refused. After about a minute that disk was full, and no read was `ok`.

**Cause.** `TooFewStore` subtracts only the refusing peers that are alive and serving. It takes an absent peer for one that stores.

**Fix.** Once any peer refuses writes, a replica takes one only if it makes a majority with the peers that are known to store.

**The same mistake elsewhere.** Imports never asked. Through any other node, an import was acknowledged and filled the nearly full disk, also if that node led the shard.
A node now refuses an import if one of its shards needs such a disk, and a leader holds back the imports of nodes without a replica, until they time out.

**Left.** A backfill or a resharding still goes on into a nearly full disk. A hand-back's probe travels as a backfill, so holding those back would make a kept log wait for the room that it takes up.

**Test.** `sim.ANearlyFullNodeThatItsShardNeedsKeepsItsReserve`, with three seats and five.
