# A shard goes on carrying the keys that it gave away (open)

**Found** in the list of known bugs, from [the work on lifetimes](../lifetime.md#left).

**How it shows.** Eight cards had 16 carried rows on two shards, and 26 after a change to five. Had they begun on five, they would have had 18. No value is wrong.

**Cause.** A giver's records of a lifetime never expire, so it keeps carrying what they rest on. It [would need a way to drop those](../second-readings.md) first.

**Not fixed.** Nothing was tried in this release. With only lifetime features, each carried row is also still logged again about daily. [That cost was timed](0.6-growth-3-carrying-falls-behind.md).

**Test.** `sim.KnownBugAShardGoesOnCarryingTheKeysThatItGaveAway`.
