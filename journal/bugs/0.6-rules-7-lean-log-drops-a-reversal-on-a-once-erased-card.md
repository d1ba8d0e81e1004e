# On a lean log, a reversal lost its card because that card had once been erased

**Found by** the test of the new rules. A card was erased, paid three hours later, and the payment was revised four times. A reversal four days later was stored without the card, and the spend stayed `ok` at the full amount.

**Cause.** An event with a once-erased identifier asks every shard when its id was first seen. The id files list only some of an id's many copies. If a listed copy's row was gone, a lean shard answered with the start of its log, as it does for a copy that has expired.
But a guest's rows are pruned within days, long before the event goes. So the shard of the payment's device said that the id was two months old, and older than the erasure.

**Fix.** The entry outlasts its rows, and keeps its log time. The shard answers with that. It is always true, since the id was seen by then. It is also early enough, since a row is pruned by the later of its own time and its entry's.

**A wrong guess.** We first tried to tell a pruned guest from a pruned home, which the id files don't record. A tier's least time would have been a bound too, but a tier spans days.

**Cost.** One more read of the log, only for an id with over four differing copies, of which one has been pruned.

**Test.** `counters.ARecallIsNoEarlierThanTheFirstCopyThatALeanLogHasPruned`. Its neighbour still holds the other direction.
