# reader-2: a hole in the write-ahead log counted as an intact disk after a reboot

**Found by** an earlier tester, on real processes: one disk lost and one flipped byte gave `ok` 8 for 9, with nothing in the log.

**Cause.** `lost` meant two things. After a reboot it was true for every healthy log, since any start is above an empty witness's. So the replica
believed it only if the witness had its id, and that threw away the one kind of loss that needs no witness.

**Sibling.** A hole counted as recovered from whenever the log's stored start was below the witness's. That is also the normal state between a release and the next
write, so a new hole in that time was excused too.

**Fix.** The log reports where its last hole ends. Records are lost if that is past the witness's start, or if the log ends before the witness's end. Neither is true of a healthy log
with an empty witness, so the replica needs no condition of its own. The release of a hole is written at once; otherwise an idle node would find it again at its next reboot.

**The fix caused an outage of its own.** A node that was rebooted after recovering from a hole, and before the hole was released, counted as lost once more. We took that for about a second. But a write that the node can't get logged holds the release up,
and `handover3` 27400314, one seed of 7,200, lost another disk in that time: the shard asked for an operator with only one disk lost.

We first meant to add a record that says which holes have been dealt with. None was needed. Once every replica's folder has its mark, the hole has done its job, so the node appends the readable writes again and releases it,
as it does for a stuck replica. With a full disk there is no mark, and the hole stays as evidence until the ordinary release.

**Tests.** `sim.AHoleInTheWriteAheadLogIsALostDiskAfterARebootToo` and `sim.AHoleThatWasRecoveredFromDoesNotCountAgainAfterAReboot`, which each failed before.
