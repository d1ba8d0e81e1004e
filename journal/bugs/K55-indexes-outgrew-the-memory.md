# K55: the runs' indexes grew with the disk

**Found** while listing [what grows with input](stress-1-storage-3-4-memory-bound.md).

**How it showed.** An idle store of 32 KiB with 9.6 MB of runs took 59,624 bytes.

**Cause.** A run keeps 16 bytes in RAM for each block of 4,000, and 4 for each 512 of a mapped filter. Together that is about a 180th of its size.

**Fix.** Once that would pass an eighth of the memory, merges of exact runs write larger blocks, in proportion. A mapped filter's checksums cover as much more.
A reader takes the blocks' lengths from the footer, so the format is the same. Provisional runs keep their blocks, since the recompute compares them with its own.

**Not taken.** Reading the index from the file needs a new format for the filters' checksums, and a writer would still hold a whole run's index.

**Measured.** That store takes 13,136 bytes at 9.6 MB, and 10,300 to 11,100 at four sizes from 19 to 47 MB. I didn't try a real node with that much disk for its memory.

**Cost.** None until the runs are about 22 times a replica's memory. After that a look-up reads and checks more, up to 65 times as much, which wasn't timed.
Past about 1,400 times the memory the indexes grow again, at a 65th of the rate. Runs that aren't merged again keep their blocks if `--memory` is lowered.

**Tests.** `counters.TheRunsIndexesStayWithinTheMemory` was the one that was expected to fail. `runs.ACoarseRunTakesLessRAMAndIsCheckedAsWell` tests the new code.
