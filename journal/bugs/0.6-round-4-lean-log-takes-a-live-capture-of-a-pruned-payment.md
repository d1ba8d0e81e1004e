# On a lean log, a live revision of a pruned payment raised a lifetime `max`

**Found by** the test of the round's fixes, on one plain cluster.

**How it showed.** Transfers can be revised for 30 days, and payments are pruned after two. Cards pay 100, and five days later a lifetime `max` is added. The capture of 120 was then stored as a new event, and all 20 cards were `ok` with it.

**Cause.** A live revision is refused if the log may have lost its event, and a lifetime `max` or `min` takes its type. That went by what had expired, and not by what had been pruned.

**Fix.** It goes by both. Once the feature is backfilled, its type is no longer pruned, so the limit grows back by a day each day.

**Cost.** A revision that is over a day old takes a few more look-ups in the definitions, if such a feature takes its type.

**Test.** `feature.ARevisionIsRefusedIfALifetimeMaxMayLackItsPrunedEvent`.
