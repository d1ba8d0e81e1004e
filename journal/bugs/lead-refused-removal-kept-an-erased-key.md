# A run that the disk wouldn't remove outlasted an erasure

**Found by** a tester, by reading. It was shown on the simulated disk, and not on real processes.

**How it showed.** With the disk refusing to remove or rename runs (`ENOSPC`, as a full copy-on-write file system may), the counters said that no earlier run was left,
while files still had the erased card's key. The sweep goes by that, so the erasure would be reported as done.

**Cause.** The folder counted its files, and took one off the count whether or not its removal had worked: "or else the next Open does". A spare whose rename failed was forgotten likewise.
Other errors of a rename fail the store, whose next opening removes the file. `ENOSPC` only puts the job off.

**Fix.** All three removals (a retired run, a failed write, and now a spare that couldn't be renamed) note a file that stays. It is tried again every 2 s, and the counters aren't clean until it is gone.
Closing doesn't wait for it, and a closed store stops trying, since the next one may give the name to a new run.

**Cost.** An erasure stays unfinished while the disk keeps such a file.

**Tests.** `counters.ARunThatTheDiskKeepsHoldsUpAnErasureUntilItIsGone` failed without the fix, for removals and for renames. `counters.ARunThatTheDiskKeepsDoesNotHoldUpClosing` holds the rest.
The first version of the rename's scene had no refusal: its run was too small to be given a spare.
