# `last` features whose `by` is in another order describe different events (open)

**Found by** the test of the last fixes. With `lat` on `[card, device]` and `lon` on `[device, card]`, 2% to 3% of replies under simultaneous events had one event's latitude and another's longitude. Release 0.6 does the same.

**Cause.** A key's hash, and so its shard, depends on the order of its fields. The two features are read from different shards, which may have different newest events at that moment.

**Not tried.** Sorting `by` would move every stored key of such a feature. It needs a regrouping, behind the cluster's version.

**Test.** `featurefile.KnownBugLastValuesWhoseByIsInAnotherOrderAreOnOtherShards`.
