# Adding a shard made the backup drop a lifetime's events

**Found by** the test of the operator's tools, on real processes whose clocks leapt.

**How it showed.** A lifetime `max` of 900 was added on day 50, and a shard on day 64. A cluster that was restored on day 65 read `ok` 5, with the source's `since`.

**Cause.** The backup worked out which rounds it needed from the feature's last filling. A move of keys is a filling too, so it replaced the backfill's, whose rows had yet to be carried.

**Fix.** The manifest keeps a proof for each feature, which moves on only once the shards have carried past the last filling. [The design](../proving-since.md) has the rest.

**Cost.** A backup drops nothing for a longest window after each move of keys.

**Test.** `backup.ABackupKeepsANewLifetimesEventsThroughAMoveOfKeys` fails on 0.6.
