# Tools trusted one clock (operator-8, -9, -10, -11)

**Found by** an earlier tester, who shifted one node's clock.

| clock | what happened |
| --- | --- |
| an hour ahead, on the node that took an erasure | the card's next ten events were stored without it, and backups couldn't be restored |
| two hours behind, on the node that took a restore | no gap was noted, and the card read `ok` 0 |
| ten minutes behind, on any node | it refused an import's rows as lying in the future, which ended the import |
| 15 minutes ahead, on a shard's first seat | `explain` through another node gave 0 for 5 |

**Cause.** Requests had their time checked by replicas. Operators' routes called `time.Now`. So did the audit's `as_of`, the check of an import's note, and the commands' own reports of when a feature becomes whole.

**Fix.** A `current.Clock` starts from the reading of a replica whose clock a majority has just confirmed, and runs on by the monotonic clock. A node whose own clock isn't confirmed asks the seats of the first shard,
then those of the control shard, and drops a reading that took over a second to come. So it still does the work, and declines only if nobody has an agreed time. A replica explains nothing unless it would answer a read.

**A side effect that had to be undone.** An erasure used to wait by the clock that would stamp the caller's next event. Now that clock may be up to a second behind the agreed one, so the call waits a second longer. That covers other nodes too, which it didn't before.

**Cost.** That second. A node without seats asks another for the time once for each chunk of an import. A tool's clock is behind by the time that the node's reply took to arrive.

**Tests.** `admin.ErasuresAndAuditsGoByTheAgreedTime`, `admin.NothingIsErasedWithoutAnAgreedTime`, `importer.AnImportGoesByTheAgreedTime`, `importer.ARestoresGapEndsAtTheAgreedTime` and `sim.AReplicaWithAWrongClockExplainsNothing`.
Each failed with the machine's clock put back in. The first four shift the cluster's time and not the process's, which a Go test can't do.
