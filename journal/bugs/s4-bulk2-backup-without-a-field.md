# s4-bulk2: a backup from which a field was removed passes for whole (open)

**Found by** a tester of imports and backups, as a lead.

**How it shows.** `card` is removed from each of a backup's 100 rows. The import exits 0 without `partial_backup`. After `--complete` with one later event, the value is `ok` at 1 of 101. With the backup as it was written, it is 101.

**Cause.** The checksum in the last note covers only ids and times, and any event may lack a field.

| option | why not |
| --- | --- |
| Put a total for each field in the note | It changes the export's format. It is the real fix |
| Compare a table's columns with the note's `kinds` | JSON Lines has no columns, and a tool that makes a table of it leaves out the fields that no row has |

**Test.** `importer.KnownBugABackupWithoutAFieldPassesForWhole` is expected to fail.
