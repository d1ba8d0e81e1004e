# `explain` misdated a lifetime

**Found by** the test of a newcomer's tasks, on real processes.

**How it showed.** After `import --complete`, a read had a `since` of 400 days ago. `explain` said that the window started at the founding, and had buckets of 1s.

**Cause.** The replica explained by the definitions in its log. An import moves `since` within a version, so only the map has that.

**Fix.** The node takes `since` from its map. A lifetime's `bucket_ms` is zero, as in `top`.

**Cost.** None.

**Test.** `roundtrip.LastValuesAndLifetimesCountAlikeWhereverTheLogGoes` now checks the start.
