# A hand-back returned a card that its own log had erased

**Found by** the test of resumes. A card was erased while a node was down, and the two disks that knew were then lost or away. After `accept-risk`, the absent node returned and imported the card's 1,500 events. No release has this bug.

**Cause.** A hand-back took only rows, and left scrubbing to the cluster's tombstones. It then deleted the last copy of its own.

**Fix.** It first gives the map the tombstones that it lacks, by the request that a live log uses, and goes on once the map has them. They come from the log's state and its later entries. If the state is damaged, they come from all entries up to the first damaged one.

**Cost.** A second for each batch of lost tombstones.

**Tests.** `sim.TestAHandBackHeedsItsOwnLogsErasures` and `sim.TestAHandBackRestoresAnErasureThatOnlyItsLogHas`.
