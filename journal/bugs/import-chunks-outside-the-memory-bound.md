# Imports' chunks were outside `--memory`

**Found** while [the other uses of memory](stress-1-storage-3-4-memory-bound.md) were bounded. A node of 80 MiB that was sent sixteen chunks of 4 MiB at once peaked at about 135 MiB.

**Cause.** A node took sixteen chunks at once, whatever their size and its bound.

**Fix.** Chunks also share 1/16 of the node's memory for counters, by the length of their requests, before any of one is read. One that is larger goes alone. The same test peaks at 37 to 47 MiB.

**A trap.** A chunk that finds no room in 4 s is turned away, and goes to the back of the line. With room for one, an unlucky chunk could use up `--wait` while the others were stored.
The import now counts that time from the last chunk that any node stored, as the manual already said.

**Cost.** With large chunks or little memory, fewer are under way at once. The import's rate wasn't measured.

**Tests.** `velocity.ImportChunksStayWithinTheMemoryBound` failed before. It now sends a chunk again that was turned away, as import does. `importer.AChunkWaitsItsTurnForAsLongAsOthersAreStored` has the trap.
