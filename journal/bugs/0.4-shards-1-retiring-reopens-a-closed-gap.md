# shards-1: retiring a shard reopened a closed gap

**Found by** the test of resharding, on real processes.

**How it showed.** A lengthened window was completed by an import. After `shards 1` it was `unavailable` for 30 days.

**Cause.** A retiring shard's expiry becomes a gap in the definitions, since its log is about to go. That gap held back the present features too.

**Fix.** It goes no further than the present features vouch for, field by field, and leaves their own times alone.

**Cost.** None.

**Test.** `cluster.RetiringAShardReopensNoGapButHoldsBackLaterFeatures` failed before the fix.
