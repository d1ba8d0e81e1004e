# Removed nodes on old snapshots run beside their cluster

**Found by** the test of [the fixes for late observers](../short-resumes.md), on real processes. Release 0.4 has it too.

**How it showed.** Three new nodes had replaced the first three. Those were started on snapshots from before any had joined, and said `ok` 2 where the cluster said 10.

**Cause.** Neither side's map names the other, so nobody calls. To the three, this is [a cluster of three that has gone back whole](0.4-B1-older-disks-in-a-larger-cluster.md).

**Why the three can't tell.** Their disks and messages are those of a cluster of three after a power cut, which must serve. [Named resumes](../two-histories.md) don't help until the two sides talk.

**So no whole fix exists.** Take a cluster of three that lost power just as the snapshots were made, and never grew. Behind a cut, the removed nodes have the same disks, clocks and messages as it has.
Any rule that stops them stops that cluster too, and so every cluster of three after a power cut.

**Without a cut,** only the live cluster could tell, by calling the addresses of removed nodes for ever. We traced that through the code, and didn't build it:

- The map keeps only the last removed nodes' names, and links are made only to members. It would need their addresses, and a link of its own.
- Those addresses may belong to anyone by then. A cluster that was restored there has the same name and secret, and stops answering when such a stranger calls it a member.
- It would still miss copies that start elsewhere, or behind a cut.

**Test.** `sim.LimitRemovedNodesOnOlderCopiesRunBesideTheirCluster`.

**Since then** it is listed as a [limit](../../docs/limits.md).
