# K63: `import -` doesn't load rows as they arrive (open)

**Found** in the list of known bugs. Of 20,000 rows in a pipe that stays open, none is stored.

**Cause.** Import [reads all amounts first](../reading-values.md), since one `19.99` shows that an earlier `500` wasn't cents, and a stored amount can't be taken back. So it waits for the pipe's end.
With `--scale amount=0` it skips that, and the same test stores rows while the pipe is open. Even then it reads 64 KiB to tell the format, and sends rows in batches of up to 16,384.

**Why it stays.** Loading before the survey ends would trade a delay for wrong sums. Sending part of a batch after a pause would make import a way of counting live events, which the APIs are for. We built neither.

**Test.** `importer.RowsFromAPipeLoadBeforeItEnds` is expected to fail.
