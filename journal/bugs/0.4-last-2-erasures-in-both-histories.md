# With an erasure in each history, one is lost

**Found by** the test of [handing diverged logs back](0.4-short-4-diverged-log-deleted-unread.md). Release 0.4 has it too.

**How it showed.** A card was erased, three nodes resumed from earlier snapshots, and another was erased. One node returned on its newer disk. The first card went on counting, and `erase --wait` waited for that node.
In such runs the node may also [never get ready](0.4-observe-5-newer-disk-wedges-the-control-shard.md).

**Cause,** by reading. Both maps have one version, so the node keeps its own, and finds no tombstone missing from it.

**Fix.** The newer disk [shows the control shard's resume to be short](../two-histories.md), which leads to a later map. Peers also compare their maps' stamps, for a node that has no seat.
They don't refuse a link for that alone, since a resume may need it. The next map is made from the control shard's log, and not from the node's own.

**Tests.** `sim.ANewerDiskBringsBackItsEventsAndErasuresUnderTheirNames` and `sim.ADisputedMapIsFollowedOnceTheControlShardServes` failed before.
