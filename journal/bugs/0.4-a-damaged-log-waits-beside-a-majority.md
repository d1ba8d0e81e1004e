# A damaged log waits beside a serving majority

**Found by** the simulator's seed 102002980 of `3seats`.

**How it shows.** Two seconds after a shard's resume, one node loses power and has a byte of its log flipped. The other two serve, but a minute later it still waits for them to send the damaged entries. No answer is wrong.

**Cause.** Not traced. The damage has stopped its replay, and `mendForReplay` neither gets the entries nor gives the log up.

**Open.** No fix was tried, and it wasn't staged on real nodes.

**Test.** `sim.KnownBugADamagedLogCanWaitBesideAServingMajority` replays the seed.
