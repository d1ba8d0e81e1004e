# K63: `import -` doesn't load rows as they arrive

**Found** in the list of known bugs. Of 20,000 rows in a pipe that stays open, none is stored.

**Cause.** Import [reads all amounts first](../reading-values.md), since one `19.99` shows that an earlier `500` wasn't cents, and a stored amount can't be taken back. So it waits for the pipe's end.
With `--scale amount=0` it skips that, and the same test stores rows while the pipe is open. Even then it reads 64 KiB to tell the format, and sends rows in batches of up to 16,384.

**No fix is possible** while the unit is unknown. Take two pipes that begin with the same rows of `500`. One ends there, and the other goes on to `19.99`.
An import that stores a row before either ends stores 500 for both. For the second that is a wrong sum for good, since the least amount wins and 50000 can't replace it. Only the user knows the unit, and `--scale` is how to say it.

Rows without amounts could go ahead. But a later row may also be [a backup's](s1-backup-7-records-before-backup-unflagged.md), which should have flagged them, and a refusal could no longer say that nothing was loaded.

**The choice was then turned round.** Piped rows [count within a second](../reading-values.md), so the second pipe now stores its 500 before `19.99` stops it. The argument above still holds: one can't have both.

| option | outcome |
| --- | --- |
| Read ahead unless there is a scale, as 0.3 did | `tail -F` with amounts then stores nothing, and says nothing |
| Read ahead for CSV but not for JSON | Not built: the format says nothing about the unit |
| Flag the field's features once the fraction comes | Not built: one bad row among cents would make every sum `unavailable`, and the values until then were `ok` anyway |
| **Stop with exit 1, and say that the earlier rows are stored** | Chosen. The message used to advise only `--scale`, as if a second import would mend them |

**That was a wrong answer, and was turned round again.** The choice needn't be one for all pipes. Only an amount without a scale has to wait.

| option | outcome |
| --- | --- |
| Refuse any pipe with such an amount | Not built: `zcat big.gz \| velocity import -` worked in 0.3, and is safe |
| Refuse it once the pipe pauses | Not built: the same command would pass or fail by how busy the machine is |
| **Read such a pipe to its end, and say at once which option loads it as it comes** | Chosen. Pipes without amounts, or with `--scale`, still count within a second |

A pipe whose first amount comes after rows have loaded stops there, with the same advice. No amount of unknown unit is ever stored early.

**Tests.** `importer.AmountsOfUnknownUnitWaitForTheEndOfTheirPipe` and `RowsFromAPipeLoadBeforeItEndsAndUntilAnAmountOfUnknownUnit` both failed before.
