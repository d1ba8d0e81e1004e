# A resumed import vouched for rows that it had left out

**Found by** the test of the ways in, on real processes.

**How it showed.** An import left out an old row and was interrupted. A lifetime `max` was added, and the import was resumed with `--complete`. The value was `ok` 5 for 900, with a `since` from before that row.

**Cause.** A checkpoint's name had the cluster's fields and types, but not its features, which decide what is too old.

**Fix.** The name has every feature's rule, so the import starts over.

**Cost.** So it does after a change of features that needed no more rows.

**Test.** `importer.AResumedImportStartsOverForANewLifetime`.
