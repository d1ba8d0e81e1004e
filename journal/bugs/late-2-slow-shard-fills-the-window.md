# late-2: calls that wait for a very slow shard get a healthy shard's calls refused

**Found by** a tester of the fixes, on real processes: with the default timeout, about 1,010 of 1,600 events for a healthy shard were refused. It wasn't compared with the last release. **Open, and no fix was tried.**

**Cause, from reading.** A caller has one window and one queue for all shards, and the queue knows neither a call's shard nor its caller. Bounding the calls in flight for each shard should end it.

**Test.** `pool.OneCallersFloodGetsNoOtherCallersCallRefused` shows the blind queue. Nothing yet shows it with shards.
