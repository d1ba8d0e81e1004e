# A quoted CSV cell lost a carriage return

**Found** while [looking for other misread files](settings-null-and-second-document.md). The quoted key `a`, CR, LF, `b` loaded as `a`, LF, `b`, which is another key than the same bytes sent live.

**Cause.** Go's `encoding/csv` turns each CR LF into LF, inside quotes too, and has no setting for that.

Our own step for files whose lines end in a lone CR did the same to every CR in a cell.

**Fix.** The reader keeps the last megabyte of the file's text. In a record of several lines, the nth line feed of its cells is the nth line end of its text, so each gets its own bytes back. `encoding/csv` still does all the parsing.
Doubling each CR beforehand would be shorter, but the library then rejects a row whose last cell is quoted.

**Cost.** One more copy of the text as it is read. A tool that converts a file's line ends also converts those inside cells. That now changes such a key, as any other edit of it does.

**Test.** `source.AQuotedCellKeepsItsCarriageReturn` failed before, for all three kinds of line end.
