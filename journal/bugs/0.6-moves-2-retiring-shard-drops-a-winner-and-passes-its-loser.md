# A retiring shard dropped a payment and passed on its capture

**Found by** the test of the fixes to the log's size. No release had it.

**How it showed.** A payment was captured 22 hours later for more, and its shard retired two days on. A lifetime `max` went from 110 to an `ok` 120 for good.

**Cause.** The carrying lets a winner go once no loser is in a later entry, since a log expires in its order. [Expiring by arrival](../expiring-by-arrival.md) broke that order: the payment's carried copy kept its old arrival and was dropped, and the younger capture moved alone.

**Fix.** With a lifetime feature, no event is dropped by its arrival. One that is added afterwards finds what an ordinary expiry leaves, and its backfill is told from when the log has every event.

**Test.** `sim.AShardThatRetiresPassesOnEveryEventOfALifetime`.
