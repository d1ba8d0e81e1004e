# An overlapping write wasn't taken for a lost race

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon.

**Cause.** Only 412 meant that, and S3 may answer 409. A folder's busy lock was the same mistake. `promote --yes` then went on without reading its rival's mark.

**Fix.** Both mean that the file has changed, so the promotion reads it again.

**Cost.** None.

**Tests.** `objects.S3TakesAnOverlappingWriteForALostRace` and `objects.AFolderTakesAnOverlappingWriteForALostRace` failed before.
