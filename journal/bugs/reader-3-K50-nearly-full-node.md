# A nearly full node led, and said that it was ready (reader-3, K50)

**Found by** an earlier tester, and in the list of known bugs. With the leader under 256 MiB free, the healthy nodes refused 36% of writes as `overloaded`. The node passed `/readyz`, so a rolling restart stopped writes.

**Cause.** Such a node holds no frames, so it had none to propose, and followers push theirs only slowly. Nothing told peers of its state. `Node.Ready` looked only for a failed write-ahead log, so a hung one passed too.

**Fix.** A beat has the flag *stores nothing*. While a majority stores without it, such a leader passes the lead on, and its node isn't ready. Any leader that gives way prefers an heir that stores, or the lead would come straight back.
If no majority stores, the lead stays and all are ready, so that reads go on. The replicas with room then decline writes: these were `unknown`, and the log carried them to the full disks.

**Not taken.** Counting a nearly full disk as unhealthy would have been one line. But such a replica never stands for election, so three of them would have had no leader, and no erasure or expiry.

**A sibling.** A replica was "caught up" for good once it had been. After a cut it was ready at entry 28 of 86 if only one peer answered, since lag is measured against two. It now has to catch up again whenever it has been without a majority, as it is after any pause over 750 ms.

**Cost.** One flag in the beat, and a look at the peers' flags for each frame of writes.

**Tests.** `sim.ANearlyFullNodeGivesUpTheLeadAndIsNotReady`, `sim.ANearlyFullMajorityStaysReadyAndItsLogsDoNotGrow`, `sim.ANodeWhoseWriteAheadLogHangsIsNotReady` and `sim.ANodeThatWakesIsReadyOnlyOnceItHasCaughtUp`. Each fails with its rule taken out.
The third passed without it at first, because the hung node also lagged. The last fails for the cut, and not for the pause.
`sim.RuleACallThatOneReplicaAcceptedIsNotRefused` needs a replica that accepts beside two full ones, so it now sends before their beats arrive. It still catches its planted flaw.
