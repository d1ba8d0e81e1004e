# s1-backup-7: a restore flagged nothing while it loaded the files before the backup

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** During `import --complete since.jsonl backup.parquet`, a card was `ok` and rising until the backup's turn came.

**Cause.** The import knew that it was a restore only from the rows so far.

**First fix, since removed.** The first row of every file was looked at, and a second search went for notes. That missed a backup in a pipe, and one that was joined on below other rows.

**Fix.** The survey of the amounts already read everything before a row was stored. It now also tells where the rows come from, and both searches are gone.

**Cost.** With `--scale`, text is read twice up to the first note of a backup, or to its end, though only rows that mention the secret's fingerprint are parsed. A pipe beside other inputs waits in `$TMPDIR`.

**Limit.** A pipe alone, with no amounts to check, [loads as it comes](K63-import-waits-for-its-pipe.md). Its restore begins when its backup does, as it would in a second command.

**Tests.** `importer.ARestoreFlagsBeforeTheFilesThatAreNamedFirst`, and `importer.ABackupAnywhereInTheInputFlagsTheRowsBeforeIt`, which failed under the first fix.
