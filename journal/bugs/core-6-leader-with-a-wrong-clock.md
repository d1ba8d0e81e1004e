# core-6: a leader with a wrong clock stopped expiry and comparisons on the healthy replicas

**Found by** a tester, on real processes.

**Cause.** Only the leader puts a time into the log, and only one that a majority agrees with. Nothing made it give way.

**Fix.** A leader whose clock a majority disputes passes the lead to a replica whose clock is confirmed. Counting it as unhealthy, like a hung disk, would have left a shard in which no two clocks agree without any leader, resuming for ever.

**Test.** `membership.ALeaderWithAWrongClockPassesTheLeadOn`.
