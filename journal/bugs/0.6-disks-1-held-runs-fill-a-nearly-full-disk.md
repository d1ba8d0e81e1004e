# Saving the held runs filled a nearly full disk again and again

**Found by** the test of disks, in the work on speed for 0.7. Release 0.6 holds no runs.

**How it showed.** After 45 s of load, other files left 100 MiB free. The merge that saves the runs in RAM then wrote until the disk was full, deleted its file, and tried again every 10 s. Nothing was lost. `status` also counted those runs as disk: 1.3 GiB on a disk of 850 MiB.

**Cause.** That merge was the only one which didn't ask for room. And a node went on holding runs as long as 512 MiB were free, however much it held already.

**Fix.** Held runs count against the free space. Once that is no longer ample, they are saved at once, and no more are held. A save that doesn't fit waits.

**Test.** `counters.HeldRunsAreSavedBeforeTheDiskIsNearlyFullAndWaitOnceItIs`.
