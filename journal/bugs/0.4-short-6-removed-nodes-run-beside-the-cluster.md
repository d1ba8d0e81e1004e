# Removed nodes on old snapshots run beside their cluster (open)

**Found by** the test of [the fixes for late observers](../short-resumes.md), on real processes. Release 0.4 has it too.

**How it showed.** Three new nodes had replaced the first three. Those were started on snapshots from before any had joined, and said `ok` 2 where the cluster said 10.

**Cause.** Neither side's map names the other, so nobody calls. To the three, this is [a cluster of three that has gone back whole](0.4-B1-older-disks-in-a-larger-cluster.md).

**Why the three can't tell.** Their disks and messages are those of a cluster of three after a power cut, which must serve. [Named resumes](../two-histories.md) don't help until the two sides talk.

**Left to try.** Only the live cluster could tell, by calling the addresses of removed nodes for ever. Those may belong to anyone by then, and the copies may start at others. We didn't build it.

**Test.** `sim.KnownBugRemovedNodesOnOlderCopiesRunBesideTheirCluster`.
