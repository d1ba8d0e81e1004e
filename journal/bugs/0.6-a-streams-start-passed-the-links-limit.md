# With a very long backlog, a stream's start was too large for its link

**Found by** reading, in the test of the system's limits. We haven't seen it on real processes.

**Cause.** The first notice of a stream lists every unlogged frame. At about 1.4 million frames that passes the 16 MiB that a link takes in one message. The peer asks again every 20 ms, so the replica would keep building that message, and failing on the link.

**Fix.** While it holds over 800,000 frames, a replica starts no new stream. Those that run go on. A peer without a stream gets no cover from that replica, so this can't make a value wrong.

| passed over | why |
| --- | --- |
| Count frames against the budget, so that there are never so many | A shard whose laggard is needed would refuse events after a minute or two, though it has memory for far more |
| Send the start in parts | A link also closes once 32 MiB wait, so the parts would need flow control of their own |

**Left.** If that replica is the only peer, values wait until the log has taken the backlog down to that size.

**Test.** `cover.AStreamStartsOnlyOnceItsStartFitsInAMessage`.
