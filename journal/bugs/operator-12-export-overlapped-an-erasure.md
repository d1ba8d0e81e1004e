# An export that overlapped an erasure was half erased (operator-12)

**Found by** an earlier tester. The restored device read `ok` about 2,000, where its source had had 8,000, and then 0.

**Cause.** The note was written from the map at the start, and each shard was read with the erasures that it had by then.

**Fix.** After the last shard, the export gets a proven map. It fails if that has other tombstones or features, or follows an accepted risk. An export of buckets does the same,
since it noticed an erasure only while one shard was being read. The last row is held back until then, so what a failed export wrote to a pipe is known to be cut.

Putting the new tombstones on the last row would have let the export succeed, and restored to the right counts. But the file itself would have been half erased, for everyone who reads it with other tools.

**Twins.** A later tester found that dropping the longest window during a backup lost events (s1-operator-3), and that an export of buckets mixed two rules under one name (s1-operator-4).
The same check catches both. Its first form compared only the rules, and so missed a feature that was dropped and added again, and a change that shards were already taking in.

**The lead about stale gaps** was right in two ways, both found by reading. An import could note a gap while the export ran. And the note said how far back the log reached at the start,
though events go on expiring. The last row's note has the gaps at the end as well.

**Cost.** A cluster that erases more often than an export lasts gets no backup, so erasures have to pause for it.

**Tests.** `export.AnExportIsOfOneMomentOrFails`, `export.BucketsAreNotExportedWhileShardsDifferInTheirRules` and `export.AnExportHasTheGapsThatWereNotedWhileItRan`.
