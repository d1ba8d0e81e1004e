# An interrupted import forgot its rows without notes

**Found by** the tester of [an earlier fix](s2-restore-4-older-backup-vouched-for.md), on real processes.

**How it showed.** Monday's backup is imported together with parts of Tuesday's that have no note, and the command is stopped or killed. `--complete` with Monday's backup then exited 0, and a card with 1,015 events read `ok` 55.

**Cause.** Three rules told the cluster how recent some rows' backup may be: one while no file of the command had a note, one at a stop, and one at the end. Only the last saw all the rows.

**First fix, since removed.** A stopped import said what its ledger had. That left out a kill, and also rows that were stored while an earlier batch still waited, since the ledger has only a prefix.

**Fix.** There is one rule. Before a batch is stored, the cluster is told all that the rows so far say: the newest note's time, the latest row's, and whether some file has rows that its own notes don't account for.
The middle of a whole, split backup looks like that too. So that mark is kept under a random number of the run, and the same run takes it back if its files add up.

**A sibling.** A whole backup wiped the time of the latest restored row without looking at it. So Tuesday's rows, joined on below the first of Monday's, were made up for by Monday's backup. It must now reach that row.

| option | why not |
| --- | --- |
| Keep the mark under the import's name, so that a second run can take it back | The name comes from the first rows. Monday's backup alone would take back the mark of Monday's with Tuesday's joined on |
| Let the survey add up all files first | Every restore would parse its rows twice, and a pipe that loads as it comes would still need the other rule |
| Date every unfinished restore by its import, with no look at notes | It is the simplest. But after any interrupted restore, `--complete` would have to load the whole backup once more |

**Cost.** After a killed import of a split backup, `--complete` must name the backup, as after a stopped one. A batch with the latest row so far changes the map once, if that row is later than every known note.

**Tests.** `importer.AKilledImportRemembersItsRowsWithoutNotes`, `importer.AStoppedImportRemembersThePartThatOvertookAnotherFile` and `importer.ABackupThatEndsBeforeARestoredRowMakesUpForNothing` failed before.
`importer.ASplitBackupThatAddsUpLeavesNothingFlagged` holds the taking back. The tester's script passes with Ctrl-C and with SIGKILL.
