# A closed store still held the files that it was freeing

**Found by** the counters' property test, at seeds 2203269 and 2203503, among about 3,000 fresh ones.

**How it showed.** A store that was closed soon after a crash said that nothing was at work any more, and had one file open. No count was wrong.

**Cause.** Opening a folder removes the names of its stray files, and leaves freeing their blocks to a batch job. `Folder.Files` didn't count those, so neither `Closed` nor an erasure's check for clean disks waited for the job.

**Fix.** They count until they are closed, like any other file that is being removed.

**Test.** `runs.AStrayIsEmptiedOnlyOnceItsRemovalIsDurable`, which failed before.
