# Removing a file emptied its hard links

**Found by** reading, as a lead in the list of known bugs.

**How it showed.** A copy of a data folder made with `cp -al` shares its files with the original. When the node removed a run, or an expired
or sealed log file, the copy's file became empty. A test on the real file system showed it for both ways of removing.

**Cause.** Freeing a large file at once stalls a disk, so the node unlinks it and then truncates it in steps. Truncating acts on the file, not on the name.

**Fix.** After the unlink, a file that still has a name is only closed. Nothing is freed then, so nothing stalls. It costs one `fstat` for each removed file.

**What it doesn't do.** Hard links are still no backup of a running node. The write-ahead log, with its spare files, and the active log file are written in place.

**Test.** `TestThrowingAFileAwaySparesAHardLinkToIt`, which failed without the fix.

**Spare runs,** which a tester named later by reading. A new run was written over a retired one's file, and so over the copy's. A run with a second name is now removed, and not kept as a spare.
That costs one more `fstat` for each retired run. `runs.ARunWithAHardLinkIsNotWrittenOver` failed without it.
