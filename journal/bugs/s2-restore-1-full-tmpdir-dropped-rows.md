# s2-restore-1: a full `$TMPDIR` silently dropped a stretch of a pipe

**Found by** a tester of the fixes to restores. The change that had the survey look for backups caused it.

**How it showed.** A file and a pipe of 30,000 rows were imported with too little room for the pipe. The report was "Loaded 29521 of 29521 rows", the exit status 0, and the card `ok` 29,520.

**Cause.** The survey let any error pass if it checked no amounts, on the idea that damage comes again when the rows are loaded. A failed write of the spool doesn't: its bytes have left the pipe. The second reading joined the short spool to the rest.

**Fix.** The spool keeps its error, and no later reading opens. A failure to get an input's bytes has a type of its own, and stops the command before anything is loaded. Only damage in the bytes waits for its turn, so the rows before it can still be salvaged.

**Siblings.** We read the way from a file to a node and from a log to an export for errors that are dropped or taken for the end.

| where | what happened |
| --- | --- |
| The look at a file's first four bytes | Its comment said that an error comes again with the next read. `bufio` reports an error once, so a read that failed only once was lost. The first error now lasts |
| The first look at each file, and the search for a backup | A read that failed once ended the search, so a backup could have been flagged late |
| Empty lines in CSV | They used up the limit of 1 MiB for a row, whose end reads as the end of the file. After 2 MiB of them, the rows below were dropped without a word. They are now skipped before the limit applies |

Nothing was lost by gzip or zstd that is cut at any byte of a later part, or by an export whose write fails once. Both have tests now.
Two errors stay unchecked, and lose no event: that of syncing the rejects file, and one that a network file system reports only when a redirected standard output is closed. A restore notices the latter by the backup's total.

**Cost.** None.

**Tests.** `source.APipeIsNotReadAgainOnceItsSpoolHasFailed`, `source.AReadThatFailsOnceFailsTheFile` and `source.EmptyLinesDoNotEndATable` failed before.
`source.APackedFileThatIsCutShortIsAnError` and `export.AWriteThatFailsOnceFailsTheExport` passed.
