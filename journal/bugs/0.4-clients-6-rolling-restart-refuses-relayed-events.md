# A rolling restart had relayed events refused while a gRPC caller watched health

- **Found by** the test of clients: each stop took 6 s, and in its last second the proxy refused 45 to 48 events.
- **Cause.** Nothing ended a `Health/Watch`, so the drain ran out. The node then flagged each relayed call, and the relay charged second tries to its allowance for hedges.
- **Fix.** A stop ends each watch with `UNAVAILABLE`. And [a refused event goes to the next node](0.4-clients-1-cut-off-node-fails-bursts.md), which covers any other request that outlasts the drain. With that alone, the original case stored all 1,800 events.
- **Cost.** A watcher may see the stream end before it sees `NOT_SERVING`.
- **Tests.** `TestAStopEndsAWatchOfHealth` and `TestABurstThatOneNodeRefusesIsStoredThroughAnother`.
