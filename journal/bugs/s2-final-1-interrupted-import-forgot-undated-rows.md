# An interrupted import forgot its rows without notes (partly open)

**Found by** the tester of [an earlier fix](s2-restore-4-older-backup-vouched-for.md), on real processes.

**How it shows.** Monday's backup is imported together with parts of Tuesday's that have no note, and the command is stopped or killed. `--complete` with Monday's backup then exits 0, and a card with 1,015 events reads `ok` 55.

**Cause.** The cluster was told that some rows are undated only by an import that ran to its end, or while no file of the command had a note.

**Fix.** A stopped import says so too. `importer.AStoppedImportRemembersItsRowsWithoutNotes` failed before, and the tester's script passes with Ctrl-C.

**Open: a killed import.** It would have to say so before it stores such rows. But the middle parts of a whole, split backup look the same until the last has been read, and a whole restore doesn't clear that mark.
To try: let the import that set the mark take it back when its files add up. `importer.KnownBugAKilledImportForgetsItsRowsWithoutNotes` shows it.
