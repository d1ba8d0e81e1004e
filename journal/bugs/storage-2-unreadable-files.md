# An unreadable file was never remade, and a failed read cost a replica its proof

**Found by** an earlier tester for runs (storage-2), and by a tester for the shard log (s1-core-2).

**How it showed.** With a bad sector in a run or in the active log file, the replica opened the same file every 10 s for ever. With one in an old log file while another node was dead,
the leader gave up its proof, and the shard stopped until an operator accepted the risk.

**Cause.** Only a wrong checksum counted as damage. Any other error from the log was taken for a failed sync.

**Fix.** `EIO`, `EBADMSG` and `EUCLEAN` from opening or reading a file are damage, named in one place in `vfs`. An error that comes only from opening or reading leaves the proof alone.
A failed append or sync still ends it. `EMFILE` and the like only make the replica open its files again.

**A wrong first step.** Calling `EIO` damage, and nothing more, lost the whole shard in the simulator. Three disks gave read errors for three seconds, as shared storage may, and all three replicas set their logs aside.
A wrong checksum stays wrong, but a read error may pass. So a replica with an unreadable log now listens for half a second with its files closed, and gives the log up only if
a majority of other seats has intact logs open. They needn't serve, or a bad sector would block the resume after a power cut. Runs are dropped without asking, since the log has all that they hold.

**Cost.** A read error that would have passed can cost a copy of the log, or a recount.

**The write-ahead log.** A node with an unreadable block there didn't start until its folder was emptied. Treating that as a hole would write over it, and has the same danger on shared storage. So the node now starts
with its replicas closed and listening, and tries the log each second. Once each of its shards has a majority of intact seats elsewhere, it deletes the files, and leaves an empty one whose number reads as a hole. All that follows is the
path of a hole. A running node whose log fails and can't be read again does the same. `sim.ANodeWithAnUnreadableWriteAheadLogRebuildsFromTheOthers` and `sim.ARunningNodeGivesUpAWriteAheadLogThatItCannotOpenAgain` show both.
`sim.RuleAPassingReadErrorLosesNoWriteAheadLog` fails if the node doesn't ask first, and 600 seeds of each `unreadable` kind passed. Their first two failures were the simulator's: a trap dropped the fault's undoing, so that two disks stayed unreadable for good.

**That fix lost events (s2-disks-3).** Its tester booted a replaced node on its old folder, which still claimed its seat. With the third holder that made a majority, so two holders with passing read errors both deleted their logs: `ok` 0 for 10, after an `accept-risk`.
The shard log's rule had the same flaw. A claim now counts only from a node that the map names for another seat than the listener's, and not if another claim knows a later incarnation. `sim.AFormerHolderIsNoReasonToGiveUpAnUnreadableLog` failed before.

The same tester damaged a file's inode, so that it couldn't be removed, and each attempt left another empty file (s2-disks-4). An attempt that removes nothing now takes its own back, which `wal.DiscardsThatFailLeaveNoMoreFiles` holds: without that, its second attempt leaves one more file than its first. That node stays out until its file system is repaired.

**Tests.** In the simulator: `APassingReadErrorCostsAReplicaNeitherItsProofNorItsLog` failed before the fix, and `ReadErrorsOnAllDisksAtOnceLoseNoLog` after the first step. `UnreadableFilesAreMadeAgain`,
`AnUnreadableOldLogFileFlagsNothingWhileAnotherNodeIsDown` and `AnUnreadableLogDoesNotHoldUpAResume` cover the rest.

The tester's script fails reads by a file's name, and a run that is made again may get the same name, so it still reports its bug in some runs. With the fault ended once the file is deleted, it passed 3 of 3.
