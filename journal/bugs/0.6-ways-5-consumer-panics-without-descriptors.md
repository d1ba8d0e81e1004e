# A consumer without a spare descriptor panicked

**Found by** a reading of the design, and then the test of the ways in, on real processes.

**How it showed.** A late record with a once-erased identifier ended it with a division by zero.

**Cause.** That record's question needs a direct lane. None could be opened, and the pool chose among none.

**Fix.** The batch is refused, and the consumer tries again.

**Cost.** None.

**Tests.** `pool.AQuestionHasNoLaneWhileNoDirectOneCanBeOpened`.
