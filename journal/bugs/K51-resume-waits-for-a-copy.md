# K51: after an accepted risk, a shard waits for a copy of its log (open)

**Found** in the list of known bugs, from [a check of recovery](../recovery.md) that took up to 11.6 s.

**How it shows.** In the simulator, with two disks of three lost and Raft's messages delayed by 100 ms, the intact replica serves after 3 s. With 13 MB more in the log, it serves after 32 s.

**Cause.** The shard resumes by committing a founding entry. That takes a majority, one of which is an emptied replica, and Raft lets it store the entry only after all that come before.

**Why it stays.** Until that copy ends, the log is on one disk. To serve sooner, the emptied replica would have to acknowledge entries without those before them, or the intact one would answer alone.
The first is a new protocol, and the second gives up the majority that keeps two sides from serving. We tried neither.

**Test.** `sim.KnownBugAResumeAfterAnAcceptedRiskWaitsForACopyOfTheLog` is expected to fail.
