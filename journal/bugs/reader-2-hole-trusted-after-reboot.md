# reader-2: a hole in the write-ahead log counted as an intact disk after a reboot

**Found by** an earlier tester, on real processes: one disk lost and one flipped byte gave `ok` 8 for 9, with nothing in the log.

**Cause.** `lost` meant two things. After a reboot it was true for every healthy log, since any start is above an empty witness's. So the replica
believed it only if the witness had its id, and that threw away the one kind of loss that needs no witness.

**Sibling.** A hole counted as recovered from whenever the log's stored start was below the witness's. That is also the normal state between a release and the next
write, so a new hole in that time was excused too.

**Fix.** The log reports where its last hole ends. Records are lost if that is past the witness's start, or if the log ends before the witness's end. Neither is true of a healthy log
with an empty witness, so the replica needs no condition of its own. The release of a hole is written at once; otherwise an idle node would find it again at its next reboot.

**Cost, and what is open.** A node that is rebooted after recovering from a hole, and before the hole is released, counts as lost once more. We took that for about a second. But a write that the node can't get logged holds the release up,
and `handover3` 27400314, one seed of 7,200, lost another disk in that time: the shard asked for an operator with only one disk lost. No answer was wrong, which is why the fix stays.
Still to try: note in the folder, once every replica has its mark, up to where holes have been dealt with. `sim.KnownBugAHoleThatWasRecoveredFromCountsAgainAfterAReboot` shows it.

**Test.** `sim.AHoleInTheWriteAheadLogIsALostDiskAfterARebootToo`, which failed before.
