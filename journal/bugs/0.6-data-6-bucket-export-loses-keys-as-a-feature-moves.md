# `export buckets` lost some keys and repeated others as a feature moved

**Found by** the test of the commands, on 0.6.

**How it showed.** About one export in 400 beside changes of `place_by` exited 0, with 8 to 11 of 64 keys missing and as many twice.

**Cause.** Some shards wrote the old group and some the new. The export asked only whether a group was younger than its map, and the new group had been made, hidden, before the export began.

**Fix.** It compares each feature's group, with [the guard that queries pass](0.6-data-7-explain-at-mixes-up-features-as-one-is-added.md).

**Cost.** None.

**Test.** `export.BucketsAreNotExportedAcrossTheEndOfARegrouping`.
