# upgrade-3: a killed restore never ended from a copy of its file

**Found by** the test of upgrades, on real processes.

**How it showed.** An export was fetched again to the same path and imported to its end. Every feature stayed `unavailable`.

**Cause.** The name of a restore had each file's path and time. [An earlier fix](s2-restore-5-killed-piped-restore.md) had removed that, and a later change brought it back.

**Fix.** The name is a keyed hash of each file's size and first 64 KiB. What proves a backup whole still goes by paths and times.

**Cost.** One more read of each file's start.

**Test.** `importer.ACopyOfItsFileEndsAKilledRestoreOfAnyRelease` failed before the fix.
