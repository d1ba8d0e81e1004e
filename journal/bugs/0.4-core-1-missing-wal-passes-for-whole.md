# A folder without its write-ahead log passed for whole

**Found by** the test of the core, on real processes. Two nodes rebooted with empty `wal` folders, and the count was `ok` 814 for 856 events.

**Cause.** A folder with no files was taken for a new log. Only the witness could object.

**Fix.** A shard's folder is made only after the write-ahead log. If there is one, a log without files starts at file 2, which every later opening reads as a hole. So the evidence outlasts a crash before the verdict is saved.

**Siblings.** `sim.NoMissingFileGivesALowValue` removes each file and folder in turn from two nodes, with and without a reboot, and with the event logged or not. Only the whole of `wal`, or all its files, gave a low value.

**Cost.** None. A check of the archived folders had relied on the bug, and now puts an empty first file in place of each log.

**Tests.** That one and `sim.AMissingWriteAheadLogIsRememberedWhereverAStartIsStopped` failed before. On real processes the shard now waits.
