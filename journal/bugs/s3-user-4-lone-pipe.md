# s3-user-4: a lone pipe with `--scale` needed `$TMPDIR`

**Found by** a tester who followed the manual. The last release streamed these pipes.

**How it showed.** Where `$TMPDIR` couldn't be written, a pipe with `--column` or `--thousands` loaded nothing.

**Cause.** The check for a misspelt `--column` read the header through the spool. With `--thousands`, all amounts are checked first.

**Fix.** What reading the first header takes from a pipe stays in memory. The spool is used only if that header lacks the column.

**Left as it is.** A pipe with `--thousands` is still read ahead, so the tester's script still reports that half. One late `19.99` shows that `--thousands .` was wrong about
every earlier `250.000`, and a stored amount can't be taken back. Keeping small pipes in memory would have satisfied the script and no real pipe. The manual now says so under Pipes.

**Tests.** `importer.ALonePipeWithARenamedColumnNeedsNoTemporaryFile` failed before. `APipeLosesNothingToTheLookForALaterHeader` covers the step from memory to the spool.
