# A cut-off node answers a read with no feature (open)

**Found by** the test of [the fix for reads under earlier definitions](0.4-B49-read-without-features.md), of which it is the rest.

**How it showed.** A node was cut off while a feature was added for a field that had none. A read of that field there gave 200 with no features, so no value was wrong, but none was flagged.

**Cause.** Nobody answers its question for later definitions, and it has no name to flag.

**Left to try.** A warning in the reply. An error would also fail every such read that is rightly empty.

**Test.** `client.KnownBugAReadWithNoFeaturesPassesInAnOutage`.
