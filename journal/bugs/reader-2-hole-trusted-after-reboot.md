# reader-2: a hole in the write-ahead log counted as an intact disk after a reboot

**Found by** an earlier tester, on real processes: one disk lost and one flipped byte gave `ok` 8 for 9, with nothing in the log.

**Cause.** `lost` meant two things. After a reboot it was true for every healthy log, since any start is above an empty witness's. So the replica
believed it only if the witness had its id, and that threw away the one kind of loss that needs no witness.

**Sibling.** A hole counted as recovered from whenever the log's stored start was below the witness's. That is also the normal state between a release and the next
write, so a new hole in that time was excused too.

**Fix.** The log reports where its last hole ends. Records are lost if that is past the witness's start, or if the log ends before the witness's end. Neither is true of a healthy log
with an empty witness, so the replica needs no condition of its own. The release of a hole is written at once; otherwise an idle node would find it again at its next reboot.

**Cost.** A node that is rebooted within about a second of recovering from a hole counts as lost once more.

**Test.** `sim.AHoleInTheWriteAheadLogIsALostDiskAfterARebootToo`, which failed before.
