# Background work filled the disk (reader-4, reader-5)

**Found by** an earlier tester, on small file systems. A 330 MiB merge met ENOSPC, which closed the replica. It reopened and began the same merge, on all three nodes, and reads were flagged for 33 of 40 s.
Separately, the spare files of a large merge kept two nodes under their reserve for as long as callers tried.

**Cause.** Only the write-ahead log knew the free space, and any error of any job closed the replica. Spares were kept while a row waited for the stream.
The one node with room took writes that could never be acknowledged, the log brought them to the other two, and so a row always waited.

**Fix.** A node has one `space.Gauge`, of what is free and what merges under way were promised.

- A merge starts only if it leaves the reserve, so it can't even make the node refuse writes. That holds for the merges inside a rebuild too. One that fails for any reason but damage is put off for 10 s.
- An erasure's sweep had the same loop, with a second copy of the runs. It must be done, so it may use the reserve down to 64 MiB.
- The stream, the recompute and the publishing of runs are tried again after ENOSPC. Sealing a log file waits likewise.
- Spares are kept only above twice the reserve, and while no work waits for room.
- A replica declines writes when it knows that no majority stores ([reader-3](reader-3-K50-nearly-full-node.md)).

**Nearly wrong.** Running a job again looked free, but `recompute.Job.Replace` left runs that it had released in its base. Trying a merge again in the same way would have kept expired runs from being dropped, which is what makes room.

**Cost.** A disk without room for a merge has more runs, so cold keys load more slowly. A sweep that doesn't fit waits for good, with its values flagged, and only the log and `velocity_erasures_on_disk` say so.

**Tests.** `counters.AMergeWaitsUntilItLeavesTheReserve`, `counters.AMergeThatFailsIsPutOff`, `counters.TheStreamAndTheRecomputeOutlastAFullDisk`, `counters.SparesGoWhenRoomIsShort` and `sim.ASweepWaitsForRoom`. Each fails with its rule taken out. Sealing has none.
The tester's script for the merge now has every read `ok`, and ends with "no merge ran out of room".
The one for the spares sends until the nodes refuse, which they now do at 1.2 GiB of live data, not 915 MiB. It still reports its bug, since no later write is stored, but the 221 MiB that are free no longer grow when the callers stop.
