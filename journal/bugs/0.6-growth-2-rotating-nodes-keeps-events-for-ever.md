# Retiring a shard restarts its events' retention

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of growth, in release 0.6.

**How it showed.** Every 45 days, three new nodes joined and the three old ones were removed. All 3,000 events were still there on day 135, with a retention of 62 days.

**Cause.** A retiring shard passes on every home row, whatever its age. The taker logs it anew, and a log's files expire by when they were written.

**Left to try.** Pass on no row that has outlived the retention, and prune delivered rows by their arrival.

**Test.** `sim.KnownBugARetiringShardsEventsAreKeptForAWholeNewRetention`, which is expected to fail. It retires one shard, by lowering the count.
