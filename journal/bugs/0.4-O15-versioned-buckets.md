# The manual was wrong for versioned and replicated buckets

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon. **Only the manual has changed.**

**Cause.** Versioning keeps what is deleted, and replication keeps no order.

**Fix.** The manual says so, and what to set. Deleting old versions was rejected, since that undoes a protection which the bucket's owner chose.

**Cost.** None.

**Tests.** Versioning wasn't staged. `backup.AStandbyStaysAsOldAsItWasUntilADamagedPartIsBack` has a manifest without its file: the restore stops, and no value is wrong.
