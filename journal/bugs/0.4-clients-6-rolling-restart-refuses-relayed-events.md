# A rolling restart had relayed events refused while a gRPC caller watched health

- **Found by** the test of clients: each stop took 6 s, and in its last second the proxy refused 45 to 48 events.
- **Cause.** Nothing ended a `Health/Watch`, so the drain ran out. The node then flagged each relayed call, and the relay charged second tries to its allowance for hedges.
- **Fix.** A stop ends each watch with `UNAVAILABLE`. Other requests that outlast the drain [still have this effect](0.4-relays-2-long-drain-flags-relayed-reads.md).
- **Cost.** A watcher may see the stream end before it sees `NOT_SERVING`.
- **Tests.** `TestAStopEndsAWatchOfHealth`.
