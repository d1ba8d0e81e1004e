# A node that had lost its disk was never ready while erasures kept coming

**Found by** the test of the last fixes. 0.6 has it too. With 600,000 events and an erasure every 0.4 s, an emptied node served, but failed `/readyz` until the erasures stopped.

**Cause.** A new replica waited for a moment with no uncorrected tombstone. It is the mistake of [final-1](0.6-final-1-steady-erasures-stop-a-resharding.md) in a second place, and we didn't look for it there.

**Fix.** It waits only for the tombstones that it had when it began to serve. On real processes the node was then ready after 7, 8 and 12 s.

**Test.** `sim.AnEmptiedNodeGetsReadyWhileErasuresKeepComing`. Our first form of it passed without the fix: it slowed the `Batch` jobs, which also slows the search, so tombstones came no faster than corrections. Slowing the `Stream` jobs slows the corrections alone.
