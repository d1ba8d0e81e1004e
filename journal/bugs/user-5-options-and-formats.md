# Options changed a backup's values, or were ignored (user-5)

**Found by** an earlier tester, on real processes.

**How it showed.** `--null NA`, passed for a CSV, dropped Namibia from a Parquet backup in the same command. With JSON Lines, `--column`, `--null` and `--thousands` were accepted and did nothing.

**Cause.** Options belonged to the command, and each reader used those that it happened to know.

**Fix.** A file refuses the options that its format doesn't take, when its header is checked. We first meant only to exempt exports. But then `--null NULL` on a warehouse's Parquet would either
go on changing strings, against the manual, or be ignored and make `NULL` a shared key. A partition folder is read like a CSV cell, so an option is allowed where a folder needs it, and then touches only the folder.

**Siblings**, all seen in the test before the fix: `--as-number id` changed a Parquet backup's id `43.00`, and `--encoding windows-1252` the accents of a JSON one. `--column device=merchant`
missed a backup's `fields.device`. A misspelt `--column` was ignored, and is refused if no header of any file has it.

**Cost.** Files that need different options need separate commands. A pipe with `--column` uses `$TMPDIR` for its first lines.

**Tests.** `TestAnOptionThatDoesNotApplyIsRefused` and `TestNoOptionChangesAnExport`.
