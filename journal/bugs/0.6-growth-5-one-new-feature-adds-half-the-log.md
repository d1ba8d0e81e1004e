# A new feature with a long window makes the log much larger

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of growth, in release 0.6.

**How it showed.** One shard had 600,000 events. A count of 30 days took an event's log and id files from 82 bytes to 133, and a second one to 177.

**Cause.** A backfill logs a new row, and so a new id entry, for each event in the feature's reach. It does so even if the same shard has the event.

**Left to try.** Count a shard's own rows for the new group without logging them again.

**Test.** `sim.KnownBugABackfillLogsEveryEventAgainOnTheShardThatHasIt`, which is expected to fail.
