# CSV cells loaded in the wrong fields (user-3, user-4)

**Found by** an earlier tester, on real processes.

**How it showed.** An unquoted `12,990` in a row whose last cell was empty loaded as the amount 12 and the outcome `990`. And in joined files, 100 rows were read by the
first file's header, when that file had no last line end or the second header had other names for type and time.

**Cause.** We cut off empty cells past the header's, for files with a separator at the end of each line. And we looked for a header only in lines whose time cell had no digits, and only by the names `type` and `time`.

**Fix.** A row must be exactly as wide as its header. The twin leniency went too: under a header that ends in a separator, a row that had lost a cell passed.
Letting the first row set the width would have kept such files loading, but the tester's second file has only the shifted row.

A line is now a header if it has two known names and no event type. It needs no known name if it is as wide as the rows and all words, since only at that width can the rows below be misread.
The same test is made on the end of a row that is too wide, and on a line with a stray quote. That last form came from reading the fix: a quoted header that runs on from a row is a quoting error,
whose cells the CSV reader doesn't return. A header that can't be followed stops the import.

**Cost.** A file whose rows end in a separator and whose header doesn't, or the reverse, is rejected until they agree. The reading goroutine counts each line's separators.
A title that runs on from the last cell, or a joined file without a header, still can't be noticed.

**Tests.** `TestARowOfAnotherWidthIsRejected` and `TestAHeaderThatCannotBeFollowedStopsTheImport` failed before. `TestRowsThatAreNoHeaderAreOnlyRejected` guards the other side.
