# `explain` said that a key had no events while its feature moved

**Found by** the test of the commands, on 0.6.

**How it showed.** As a change of `place_by` ended, 40 to 164 of about 2,000 explanations gave `ok` 0 with `matches`, for keys that had 20 events.

**Cause.** The asking node picked the shard by the feature's old group. The replica looked the name up in definitions that had the new group, whose key lay elsewhere.

**Fix and cost.** [The guard that every query passes](0.6-data-7-explain-at-mixes-up-features-as-one-is-added.md). It also covers a resharding, after which a key's former shard has a record that no longer grows.

**Test.** `admin.AQueryFailsIfItsShardsMayHaveGoneByOtherDefinitions`.
