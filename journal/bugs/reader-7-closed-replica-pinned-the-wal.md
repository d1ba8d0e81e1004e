# A closed replica pinned the write-ahead log (reader-7)

**Found by** an earlier tester. With one shard's syncs failing, the node's write-ahead log grew to 690 MiB, where the others had about 200.

**Cause.** The log is released past a stuck replica by appending that replica's writes again. But a write lost its rows when it was applied, and until that was saved only the old record had them. A replica that fails under load stays in that state.

**Fix.** A write keeps its rows until its entry is saved, so there is always something to append, and the exception is gone. The stream keeps the same bytes for longer in any case.

**A sibling.** The writes were appended all at once, and given up when the log's 8 MiB of backlog was full. A replica may hold far more, so that could fail every time, and add 8 MiB each time. They now go in steps of 2 MiB.

**Cost.** One more list entry for each frame.

**Tests.** `journal.AClosedReplicaKeepsWhatItAppliedButDidNotSave` loses a write if the applied ones are left out. `journal.AStuckReplicaMayHoldMoreThanTheLogTakesAtOnce` has the sibling, which was found by reading.
