# s4-bulk2-1: the first part of a newer backup made an older one pass for it

**Found by** a tester of imports and backups.

**How it showed.** Two backups were split by lines, and the newer one's first part was imported with the older one's other parts. That passed for the newer backup, whole.
After `--complete` with the events since, a value was `ok` at 101 of 201.

**Cause.** An export is in the order of the log, so the newer begins with the older one's rows, and those added up to the older total. First and last notes were only counted, and the greatest `as_of` dated them all.

**Fix.** The `as_of` of each first note must be cancelled by that of a last note. Comparing only the greatest of each would miss the mix beside a third, later backup.

**Cost.** An older first part with a newer backup's other parts may have every row, and is now partial too. So is a backup whose first row lost its note.

**Test.** `importer.TheFirstPartOfANewerBackupDoesNotDateAnOlderOne`.
