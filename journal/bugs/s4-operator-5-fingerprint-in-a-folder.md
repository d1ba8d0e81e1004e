# s4-operator-5: an own export hid rows whose fingerprint is in their folder

**Found by** the tester of the operator's tools, in the fix of [s4-import-1](s4-import-1-notes-without-totals.md).

**How it showed.** A cluster's own export was named beside `hashed=FINGERPRINT/part.csv`, with middle rows of another's backup. Nothing was flagged, and a card read `ok` 50 of 110.

**Cause.** The survey looked for the fingerprint only in a row's cells. That fix had also taken out the check at the import's end, on the wrong guess that the survey's was enough.

**Fix.** The survey reads every row under such a folder, so the gap precedes them. At the end, more exported rows than the totals make the import a restore again, which covers a file that grew after the survey.

**Tests.** `importer.AnOwnExportHidesNoRowsWhoseFingerprintIsInTheirFolder` and `RowsThatAreAddedToAnOwnExportAfterTheSurveyMakeItARestore` failed before.
