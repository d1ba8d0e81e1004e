# s3-import-1 to 5: notes that spoke for other rows, and three smaller finds

**Found by** a tester who read the latest changes to the import.

## 1 and 3: a note spoke for rows that weren't its own

**How it showed.** A cluster's own export, named beside 40 middle rows of another's backup of 100, flagged nothing, and the card read `ok` 40.
An earlier release's backup, beside a later backup's middle part, passed for whole. After `--complete`, a card with 1,015 events read `ok` 55.

**Cause.** A command had one origin and one sum of totals, so one note covered every row without a note.

**Fix.** An own note covers rows beyond its file or its count only if all the totals add up. The survey counts rows and notes, so that the gap precedes the first row,
and the checksums are compared at the end. A note without totals covers a file without a note only if no row there is dated after the export could have taken it.
An own note without totals covers no other file.

**Cost.** The survey searches every row for the fingerprint, where it stopped at the first in each batch. We didn't time that.
An own export in parts is now a partial restore if a part or a row is missing and some part has rows that its notes don't count, which makes 4 easier to meet.
An earlier release's export in parts must be joined if it is the cluster's own, or has rows from over 61 seconds after it began.

That left three forms open, and [a later fix](s4-import-1-notes-without-totals.md) replaced these rules.

**Tests.** `importer.AClustersOwnExportHidesNoOtherRows` and `OtherRowsAreNoticedInAPipeOrInPlaceOfOwnOnes` failed before.
`AClustersOwnExportInPartsIsNoRestore` guards the other side.
`history.AClustersOwnBackupLeavesItNoGap` had required the bug: it named a copy without notes beside own exports, and expected no flag. Nothing tells such a copy from another cluster's rows.
It now expects no flag with the notes, and a flag without them.

## 2: `--help` named no variables

The hook that hides empty variables from the parser ran before the help, which prints the same list. It now does nothing when help is asked for.
`TheHelpNamesVariablesThatAreNotSet` failed before.

## A header that passed for a row of types

A row right under a header was only rejected if it repeated a word and had at most one known name. `ref,kind,at,ref` passed for such a row, and the row below it
was stored by the columns of the header above. We took the rule out, so a row of types stops the import again, with a message that says to delete it.
`ARowOfUnknownNamesUnderAHeaderStopsTheImport` failed before. It replaces `ARowOfTypesUnderAHeaderIsOnlyRejected`, and keeps its three refusals.

## 4: an own export doesn't close the gap of its part (open)

A cluster's own rows without their note begin a restore. An own export never makes up for them, so only `accept-loss` ends the gap. `KnownBugAWholeOwnExportLeavesTheGapOfItsPart` shows it.

**No safe fix.** Import one middle row of the cluster's own export, or one of another cluster's backup with the same time. Rows don't name their cluster, and the map keeps only their time, so the two leave the same state.
Letting a whole own export close the first would close the second, which is find 1 in two commands.

## 5: a resumed restore couldn't take back its doubt

**How it showed.** A restore of a backup in parts was stopped, and resumed to its end. `--complete` was refused unless it named the backup again.

**Cause.** The mark that some rows may be any backup's was kept under a random number of the run, and a stop made it final.

**Fix.** The number comes from what names the checkpoint, and from the first rows: the files' paths, sizes and times, the options and the declared fields. A stop leaves the mark under it, as a kill does.
So the same command takes it back if the files add up, with or without `--resume`. A command with a pipe keeps its random number.

**Tests.** `ASplitBackupThatAddsUpAfterAStopLeavesNothingFlagged` failed before. `OtherFilesDoNotTakeBackTheFlagsOfAStoppedRestore` guards the other side.
