# s1-backup-7: a restore flagged nothing while it loaded the files before the backup

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** During `import --complete since.jsonl backup.parquet`, a card was `ok` and rising until the backup's turn came.

**Cause.** The import knew that it was a restore only from the rows so far.

**Fix.** The first row of every file is looked at beforehand. If any is an export's, the notes are searched before a row is stored, past those of the cluster's own exports too.

**Limit.** A backup in a pipe, or joined on below other rows, is still noticed only when its rows come.

**Test.** `importer.ARestoreFlagsBeforeTheFilesThatAreNamedFirst`.
`importer.ABackupInAPipeFlagsTheFilesBeforeIt` shows the limit.
