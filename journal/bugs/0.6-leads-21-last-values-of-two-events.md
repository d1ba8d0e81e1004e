# Two last values described different events

**Found by** the test of the manual's known weak spots.

**How it showed.** `last: lat` and `last: lon` had the same key, and different `place_by`. Under simultaneous events, 105 of 12,650 replies had one event's latitude and another's longitude.

**Cause.** The two groups were on different shards, which see an event at different moments.

**Fix.** The feature file gives all of a key's `last` features the `place_by` of the first. A running cluster takes that at its next `features apply`, by an ordinary regrouping.
We passed over refusing the file, since a node reads its file when it starts, and an upgrade would then stop it.

**Cost.** A `place_by` may be overruled, which `features show` shows. It changes no value.

**The other half of this lead** was that a backtest may order two events of one millisecond otherwise than the cluster. The order is by a keyed hash of the ids, and a backtest has no secret.
Its page says so, and its `lat` and `lon` still describe one event. We left that.

**Test.** `featurefile.AKeysLastValuesArePlacedLikeTheFirst`.
