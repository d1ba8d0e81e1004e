# A consumer trusted what it had read ahead, while compaction went on

**Found by** reading 0.6, and shown on real processes by the test of the ways in.

**How it showed.** A backlog had an aborted transaction at offset 30,000. While the cluster was down, compaction deleted 50 records at 60,000. The consumer stepped over them without a word, and their card read `ok` 0.

**Cause.** To tell an aborted transaction from a deleted record, a consumer reads the hole again without isolation. It remembered how far that reading had found every offset, and took any later hole before that point for an aborted transaction.

**Fix.** Such a reading vouches only for fetches that came before it. The consumer counts each partition's fetches, and reads again for the holes of a later one.

**Cost.** At most one more reading for each fetch that has a hole. The polls of one fetch still share theirs.

**Test.** `kafka.NoRecordIsSteppedOverWithoutAWord`.
