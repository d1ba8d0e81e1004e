# upgrade-2: a restore that an earlier release began never ended

**Found by** the test of upgrades, on real processes.

**How it showed.** An import of an export was killed under 0.3, and run again under 0.4. Every feature stayed `unavailable`.

**Cause.** A restore ends only under its own name, and the releases made names differently.

**Fix.** Names now have 40 bits. Any restore that ends also ends those with a longer name. Their gap stays, up to that moment, and `--complete` still needs a whole backup.

**Cost.** If an earlier release's import still runs beside it, its gap has an end until it says so again. Its rows are older than that end. Working out 0.3's names again would have needed 0.3's batches.

**Test.** `importer.ACopyOfItsFileEndsAKilledRestoreOfAnyRelease` failed before the fix.
