# Two accepted risks could give two nodes one id

**Found by** the list of known bugs.

**How it showed.** Two resumes of the control shard from one map always gave the next node the same id.

**Cause.** Both skipped 256 ids. Other numbers jump to the clock, but an id has 16 bits, and is part of every Raft id.

**Fix.** The skip now adds the time in seconds, modulo 4,096. Two resumes know nothing of each other, so no rule within 16 bits always keeps them apart. What is left to try is a longer id, which changes every log.

**Cost.** A resume uses up 2,300 of 65,535 ids on average.

**Tests.** `cluster.TwoResumesFromOneMapGiveNodesDifferentIDs` was expected to fail, and passes. `cluster.KnownBugTwoResumesCanStillGiveNodesOneID` shows the rest.

**Since then** nodes refuse a forked map, and a resume skips no ids. Both tests went with the skip.
