# s1-backup-4: an older whole backup made a cluster forget a partial restore

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** After Tuesday's backup, cut short, and Monday's, whole, `--complete` with the events since Tuesday exited 0. A card was `ok` 45 for 105.

**Cause.** Any whole backup cleared the mark of an unfinished restore, an empty one too.

**Fix.** The definitions keep the partial backup's `as_of`, and only a backup that is as recent clears the mark.

**Limit.** A part that has lost both notes is dated by its latest row, less the 61 s that events may be ahead. A backup from between then and its true time still clears the mark.

**Test.** `importer.AnOlderBackupDoesNotMakeUpForAPartialOne`.
`importer.AnOlderBackupDoesNotMakeUpForAPartWithoutNotes` shows the limit.
