# The test of reboots took a reload for an echo

**Found by** a run of all the tests, which failed once with "events still travel: Loaded 4,294 events".

**Cause.** The mistake was the test's. After a reboot, the active region loads its own events of that time once more from the standby's backup, since [it may have gone back to snapshots](../breaks.md).
Its restore had just been refused once, and the test killed it before it tried again. The test's own restore then did that work. Stopping the restore before the last reboot gave the same failure in two runs of two.

**Fix.** After a reboot, the test lets the active region restore and back up once, and then requires that nothing travels. With the restore stopped, it passed three runs of three.

**Test.** `roundtrip.RebootsUnderLoadFlagNeitherRegion`.
