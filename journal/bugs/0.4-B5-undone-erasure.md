# A returning node dropped an erasure that an accepted risk had lost

**Found by** checking the claim that such an erasure returns with any disk that had it. In the simulator it didn't return with a node that has no seat.

**Cause.** Only shards' logs gave tombstones back. A node replaced those of its map with the resumed map's.

**Fix.** A node offers any that a resumed map lacks, and keeps its file of them until the map has them.

**Cost.** After an accepted risk, five comparisons of two sequences a second, which usually end at their digests.

**Test.** `sim.ANodeWithoutSeatsBringsBackAnErasureThatAnAcceptedRiskLost` fails without either part. [What is left](../what-an-accepted-risk-undoes.md) takes the loss of every disk that had it.
