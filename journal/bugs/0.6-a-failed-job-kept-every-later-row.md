# A job that had failed could keep every later row in memory

**Found by** reading. It didn't show in the one scene that was tried on real nodes.

**Cause.** A correction borrows the recent rows, and gives them back only if its job succeeds. Until then no chunk of rows is freed, and their list is in no budget. A read whose load has failed holds them likewise.

**Fix.** While such a reader is out, a chunk that is a minute old is left to the collector. That is safe whoever still reads it, since it isn't reused.

We passed over giving the loan back on a failure. Some failed jobs are run again once the log is mended, and a read has no such moment.

**Test.** `counters.AReaderThatNeverEndsKeepsNoLaterRows`.
