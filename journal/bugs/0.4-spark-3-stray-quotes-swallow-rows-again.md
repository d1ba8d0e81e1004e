# Two stray quotes swallowed rows again

**Found by** the test of the last fixes to imports.

**How it showed.** With `--verbatim`, 102 rows loaded as one. Without it, an auth took the card of a row with an undeclared type.

**Cause.** `--verbatim`, which is passed for other ends, turned the check off. And a line with an undeclared type never passed for a row.

**Fix.** Such a line is judged by its time. Only `--multiline` turns the check off: the bytes can't settle it, and any older option would be passed for other ends too.

**Test.** `importer.ACellOfSeveralLinesLoads`.
