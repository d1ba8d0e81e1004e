# A quoted CSV cell loses a carriage return (open)

**Found** while [looking for other misread files](settings-null-and-second-document.md). The quoted key `a`, CR, LF, `b` loads as `a`, LF, `b`, which is another key than the same bytes sent live.

**Cause.** Go's `encoding/csv` turns each CR LF into LF, inside quotes too, and has no setting for that.

**Why it stays.** It takes a CSV reader of our own, or a second pass over each record's bytes. And a tool that converts a file's line ends converts those inside cells too, so in such a file keeping the CR
would make the wrong key. We built neither. JSON Lines and Parquet keep the bytes.

**Test.** `source.AQuotedCellKeepsItsCarriageReturn` is expected to fail.
