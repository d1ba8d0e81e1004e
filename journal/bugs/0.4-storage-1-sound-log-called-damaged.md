# A sound log was called damaged when it was packed during an export

**Found by** the test of aged storage, on real processes.

**How it showed.** A slow export met "0000000000000004.sealed: missing", and the node wrote a sound segment again.

**Cause.** A segment takes its number and revision from its first file when it is begun. If that file is sealed afterwards, the two differ only in being a segment or not.
A scan asks whether a missing file is still listed, and that comparison left this out. Four places each spelled out what makes two files the same, in four ways. [Another of them](0.4-storage-3-resend-makes-all-replicas-see-damage.md) was wrong too.

**Fix.** One comparable `fileID` has all that is in the name, and the salt. Giving such a segment a later revision would have left the comparisons to differ. It costs nothing, and no format changes.

**Test.** `shardlog.AScanOutlivesThePackingOfASealedFile`. Its first form sealed and then packed, and passed without the fix: the sealing must come after the segment is begun.
