# An export during a first shrink had events twice

**Found by** the test of resharding.

**How it showed.** 60,000 events gave 70,181 rows, with exit 0.

**Cause.** Under the first definitions the export forgot each shard's copies before the next, but a shard that began to retire handed them on.

**Fix.** That shortcut is gone.

**Cost.** Such an export needs room on disk from 3 million events in all, as the manual says, and not from so many on one shard.

**Test.** `TestACopyWithTwoHomesIsExportedOnceUnderTheFirstDefinitions`.
