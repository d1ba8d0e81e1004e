# An emptied peer made a replay give up a log that the third node could mend

**Found by** the test of [mending in a replay](0.4-mending-3-damage-in-a-replay-costs-the-log.md). The intact node started 10 s after the other two, and the shard then waited for `accept-risk`. So does 0.4.

**Cause.** Any peer that was heard, and gave no entry, ended the wait.

**Fix.** The replica waits until it hears a majority without itself, since the shard can't go on sooner anyway. The finder's script then mends the log, and serves.

**Cost.** If the last node never returns, the log is given up only once that node is started empty, or `accept-risk` [reaches the replica](0.4-rest-2-accept-risk-never-reaches-two-damaged-replays.md).

**Test.** `sim.AReplayWaitsForTheLastPeerUntilAnOperatorGivesThatUp`.
