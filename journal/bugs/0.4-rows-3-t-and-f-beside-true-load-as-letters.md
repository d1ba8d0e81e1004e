# The booleans `t` and `f` still loaded as letters

**Found by** the test of the fixes to imports.

**How it showed.** The count of `true` was low and `ok` if the column also had `true` or a total, or was a folder `declined=t`.

**Cause.** Any other cell nearby passed for proof that the column is no boolean, and folders were never doubted.

**Fix.** One rule for columns and folders: `t` and `f` are letters only if some event in the command's files has another single letter in that field. `y` and `n` don't count.
Always asking for an option would be simpler still, but refuses every column of `m` and `f`.

**Cost.** `f` beside whole words now needs `--as-text`. If no letter is near, the files are read once more, up to the first. Of a pipe, only the first batch and the row's own are seen.

**Test.** `importer.TAndFAreLettersOnlyIfSomeFileHasAnotherLetter`.
