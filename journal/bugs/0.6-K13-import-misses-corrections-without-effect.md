# An import didn't report some corrections without effect

**Found** in the known issues of 0.6: [a correction with a later time](0.4-pipes-12-later-correction-goes-unreported.md), and any on a shard that retired during the import.

**Cause.** A row was compared only with copies of its own millisecond. A retired shard's question was dropped, since its heirs can't tell the import's own rows from earlier ones.

**Fix.** A row is compared with all copies of its event, as a live copy is. It isn't reported if the cluster has the same value and revision at another time, so a history in whole seconds reports nothing new.
A retired shard's question goes to its heirs, about their whole logs. At worst that also reports a row which loses to an earlier row of the same import, and that row has no effect either.
A revision with a later time needs no report any more, since [it now counts](../revisions-before-times.md).

**Cost.** An import whose history reuses the id of a stored event, with another amount, now exits 1 where it exited 0. That is why 0.4 undid this fix. We kept it, since such a row is lost to a sum, and a second run accepts it.
The question now asks the filters of an id memory to each side of a row's time, and not only of that time. We didn't time it.

**Tests.** `roundtrip.ACorrectionWithALaterTimeIsReportedOnceAndARetryIsNot` and `roundtrip.ACorrectionIsReportedThoughItsShardRetiresDuringTheImport`.
