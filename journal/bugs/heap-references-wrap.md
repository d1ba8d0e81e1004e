# A worker's references wrap round

**Found** by an earlier tester, by reading. **Fixed.** It was never seen on real processes.

**Cause.** A reference has 17 bits for its chunk, and each record of over 32 KiB took a chunk number. Eviction begins at 24 GiB, but the numbers ran out at 131,072 such records, which is 5 GiB.
The next reference was 0, which stands for none, and those after it named other records' chunks.

**Fix.** The top eighth of the references numbers large records one by one. Chunks keep 28 GiB. A worker that needs more stops the process, where it would have given wrong counts.

**Cost.** One comparison whenever a reference is followed.

**Test.** `inline.LargeRecordsGetPlacesOfTheirOwnHoweverManyChunksThereAre` got the reference 0 before.
