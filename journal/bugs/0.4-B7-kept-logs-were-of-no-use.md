# A kept log could not be read, and any erasure deleted it

**Found by** the list of known bugs.

**How it showed.** The events of a returning node stayed in `shards/kept`, where no command could read them.

**Cause.** Keeping the log was all that had been built.

**Fix.** The node [hands its events back](../giving-up-a-log.md), without erased identifiers, and then deletes it.

**Cost.** `erase --wait` waits for that.

**Tests.** `sim.ALogThatDiffersIsHandedBack`, `sim.ALogThatDiffersIsHandedBackThoughItsSeatHasMoved` and `sim.AnErasureTakesOnlyItsIdentifiersFromAKeptLog` failed before. They replace tests that looked for one card in the kept folder, one of which had been loosened. These require every acknowledged event to count.
