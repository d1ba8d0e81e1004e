# A hand-back returned an erased card's events that were dated ahead

**Found by** the test of resumes. Events dated 55 s ahead were only on an absent node. After `accept-risk`, `accept-loss` and `erase`, the node returned, and the card counted `ok` 10. No release has this bug.

**Cause.** An erasure dates its tombstone past the events of open gaps only. But a kept log brings a loss's events whether its gap is open or not.

**Fix.** `Map.LatestLacking` counts closed losses too.

**Cost.** An erasure within about a minute of a loss waits for the rest of that minute, as it already did while the gap was open.

**Test.** `cluster.TestTheEventsOfAnAcceptedLossMayStillComeBack`.
