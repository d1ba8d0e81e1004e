# s1-backup-3: an earlier release's backup hid a missing part of another

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** `import --complete earlier.jsonl part.aa part.ac` exited 0, and a card was `ok` 50 for 90.

**Cause.** There was one tally for all files. A backup without totals allowed surplus rows and turned the checksum off, so its rows stood in for the missing ones.

**Fix.** Each file has its own tally. Beside a backup with totals, a file with only an earlier release's note is left out, and the rest must match exactly.

**Cost.** An earlier release's backup that is split, or joined to a new one, needs a command of its own. The checkpoint's version is 6.

**Test.** `importer.OnlyAWholeBackupClosesItsGap`, "holed, beside another" and "joined to an earlier".
