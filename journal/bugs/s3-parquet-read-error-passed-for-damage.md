# A failed read of a Parquet file passed for damage

**Found** as a tester's lead, beside [the same mistake in text](s2-restore-1-full-tmpdir-dropped-rows.md). A test showed it; no disk fault was tried on real processes.

**How it showed.** A read that failed was reported as `the column "id" is damaged`. The survey passes over damage, since the load will stop at it. A failure that didn't come again would so hide a backup from the survey, and the files named before it would load unflagged.

**Cause.** Only readers of text marked a failure to get the bytes as such.

**Fix.** The file keeps its first failed read, and every later batch fails with it, whatever the library made of it.

**Cost.** None.

**Test.** `source.AFailedReadOfAParquetFileIsNotTakenForDamage` failed before.
