# With an erasure in each history, one is lost (open)

**Found by** the test of [handing diverged logs back](0.4-short-4-diverged-log-deleted-unread.md). Release 0.4 has it too.

**How it showed.** A card was erased, three nodes resumed from earlier snapshots, and another was erased. One node returned on its newer disk. The first card went on counting, and `erase --wait` waited for that node.
In such runs the node may also [never get ready](0.4-observe-5-newer-disk-wedges-the-control-shard.md).

**Cause,** by reading. Both maps have one version, so the node keeps its own, and finds no tombstone missing from it.

**Left to try.** Have peers compare their maps' stamps, and not only their digests. There is no test yet.
