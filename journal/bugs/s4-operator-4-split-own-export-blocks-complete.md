# s4-operator-4: a split own export blocks `--complete` for the backup beside it

**Found by** the tester of the operator's tools.

**How it shows.** One command names another cluster's whole backup and this cluster's own export in two parts. The second part has over 16,384 rows, some later than the backup.
Every row loads, but `--complete` exits 1, then and later. Features stay flagged until `accept-loss`. No value is wrong.

**Cause.** Until a part's note has come, its rows may be any backup's, so the cluster is told the time of the latest before it is stored. The map keeps one such time for all restores, and it only rises.
The note then shows those rows to be the cluster's own, but the backup is now too old to make up for them.

| option | why not |
| --- | --- |
| Count own rows towards how recent the backup is | An own export has the rows of an earlier partial restore, so any older backup beside it would make up for that one |
| Compare with the time that the map had before the command | It would miss the rows of another import that ran meanwhile, and wouldn't help a later `--complete` |
| Keep the time for each run, as the mark of undated rows is | It changes the map's format |
| Have the survey find each file's notes first | It should work, but every restore would read its whole backup twice. We didn't try it |

**Test.** `importer.KnownBugASplitOwnExportOutdatesTheBackupBesideIt` showed it.

**Since fixed.** `importer.ASplitOwnExportDoesNotOutdateTheBackupBesideIt` has replaced that test.
