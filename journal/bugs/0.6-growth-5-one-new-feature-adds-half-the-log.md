# A new feature with a long window makes the log much larger

**Still open** for the peak. The rows now go with their events, where they stayed for a whole retention.

**Found by** the test of growth, in release 0.6.

**How it showed.** One shard had 600,000 events. A count of 30 days took an event's log and id files from 82 bytes to 133, and a second one to 177.

**Cause.** A backfill logs a new row, and so a new id entry, for each event in the feature's reach. It does so even if the same shard has the event.

**Done.** A backfill's segments are [pruned as their events age](../expiring-by-arrival.md), so the added log falls evenly to nothing over the feature's window and id memory. A repeated or overlapping backfill [logs a row once](../logging-once.md). The sizing page now has the room that one needs.

**Weighed, and not built.**

- Counting a shard's own rows for the new group. Runs, id files, vouchers and the carrying all cover ranges of entries, and take a row's groups from the row. A look-up for a new group also skips the older id files. Each would need a second notion of what an entry holds, and with several shards most rows still go elsewhere.
- An entry that refers to the old ones. Replicas prune in their own time, so they would read different rows from it, and applying it would wait for the disk.
- Leaving out the events from before the window, which are half. A later replay of one would then count as new.
- Smaller rows. The id's hash, the key and the id entry alone come to 36 bytes, where a quarter allows 20.

**Tests.** `sim.ABackfillsRowsGoWithTheirEvents`, and `sim.KnownBugABackfillLogsEveryEventAgainOnTheShardThatHasIt`, which is expected to fail.
