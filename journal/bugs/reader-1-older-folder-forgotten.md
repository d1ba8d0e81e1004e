# reader-1: a second restart forgot that a folder was old

**Found by** an earlier tester, on real processes: two nodes on older copies, each stopped again at its warning, gave `ok` 5 for 25.

**Cause.** The verdict on a disk was in three places: a reserved id in the witness, `knownOld` in memory, and the tag of the Raft id.
The journal had the replicas write the reserved id, and cleared the whole witness in its next statement. Until the replica had replayed
its log and joined, only memory knew.

**Siblings**, found by listing every way into and out of that verdict:

| form | why |
| --- | --- |
| A replica that was still rejoining had no record in the witness, so a rollback then wasn't held against it | only serving replicas were recorded |
| A node that was rebooted between the warning and its join forgot too | nothing was in the folder until the new Raft id was saved |
| A running replica whose write-ahead log came back short was excused, since it "still holds its writes" | they were in memory only, and a kill lost them |
| Clearing the witness also wiped shards that the older folder had no replica of | a second, different copy could then pass |

**Fix.** One [standing](../disk-trust.md) for each replica, in the witness, and a mark in the folder. Both are written before the evidence is overwritten.

**Cost.** The witness's format is version 4. A start that finds a loss makes one file in each replica's folder.

**Tests.** `sim.AnOlderFolderIsRememberedWhereverAStartIsStopped` stops both nodes at each of 64 file operations, twice in a row, with and without a reboot
after that: 37 of its 128 cases failed before. Also `sim.AFolderThatIsRolledBackTwiceIsStillKnownToBeOlder`, and the new seeds `older3` and `older5`. The old code failed 4 of 300 of
`older3`, and none of the first 30, so the staged tests are what holds this.

**Why the simulator had missed it.** Its one test of a second restart waited a second between them, and by then the replica had joined.
