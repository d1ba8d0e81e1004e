# Parts of two folders without labels pass for one

**Found by** reasoning about [an earlier fix](K12-former-write-ahead-log.md). **Fixed.**

**Cause.** Release 0.1 wrote no labels, and its records don't name their cluster.

| what is mixed in | by reading the code |
| --- | --- |
| another node's shard log | Its Raft id names that node, so it takes a new tag and counts as lost |
| another node's write-ahead log, of the same cluster | Its events are the cluster's own. The disk is as good as an older one |
| a former cluster's log of either kind | It may be counted |

Nothing in a write-ahead log's bytes tells the last from the node's own. Distrusting every part without a label would count all disks as lost at an upgrade from 0.1.
Distrusting one only beside labelled parts would miss folders that were mixed before the upgrade, and would make two damaged labels stop a shard.

**Tried.** We refused a folder that has files and no label, unless the cluster is from 0.1. That catches the former cluster's log. But `sim.NoMissingFileGivesALowValue` then failed: two whole disks that had lost only
a label left the shard waiting for `accept-risk`. An archived folder of the first formats no longer opened either. That is worse than a fault which takes copying files by hand, so it was dropped.

**Fix.** Each record of the write-ahead log ends in four bytes made of the cluster's id, and a shard's state has that id. Release 0.4 passes over both, so it works at once.

Our first plan was the id in each file's header, or in its salt. But a node makes its first files before it knows the id, and a quiet one stays in them for days.

**Cost.** Four bytes a frame, on the request path. We didn't measure that.

**The rest, in 0.6.** What earlier releases wrote has the same bytes either way, so we first thought that no fix existed. But a node can rid its own folder of such bytes.
It purges a write-ahead log in which it finds a record without a mark, and saves again a state without the id. That happens at its first start with 0.6, so before `upgrade finish`.
From cluster version 3 on, a log that has neither a label nor a mark is then refused.

We had planned to purge at version 3 and refuse afterwards, which needs a durable note that the purge has ended. The label serves for that: a node that is killed during its purge still has one.
The label had to move, though. It was written before the log was read, so a refused log would have passed at the next start.

**Tests.** `writelog.AFormerClustersLogIsRefusedWithoutItsLabel`, `writelog.AFormerClustersLogIsRefusedWithoutALabelOrMarks` and `sim.AFormerClustersShardLogStaysClosedWithoutItsLabel` failed before. In the last, the former cluster's counts were served as `ok`.
`writelog.ANodesOwnUnmarkedLogOpensAndIsPurged` and `sim.AnUnmarkedStateIsMarkedAndThenNeedsNoLabel` check that a node's own logs still open.
