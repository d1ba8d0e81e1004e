# backup-12: a long restore gave up at the first passing error

**Found by** the test of backups, on real processes.

**How it showed.** A restore had run for longer than `--wait` when one read of a list was cut short. It exited 1 at once.

**Cause.** Patience counted from the start of a step, and a whole restore is one. Only parts were read with a patience of their own.

**Fix.** A command's loops count from its last progress, and lists are read like parts. A wait for the cluster's map is logged every 10 s with its reason, and ends with the patience.

**Cost.** Without `--follow`, a restore that has to wait for a long move of keys exits 1, where it hung in silence.

**Test.** `backup.ARestoreThatHasRunForLongStillOutlastsAFailedRead` failed before the fix.
