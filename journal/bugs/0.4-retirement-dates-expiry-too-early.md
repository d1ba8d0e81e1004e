# A retirement after a longer window dated the expiry too early

**Found by** reading [the fix for retired shards](0.4-tools-1-retired-shard-takes-its-expiry-along.md).

**How it showed.** In a unit test, a window went from 1 hour to 20 with the same id memory, and then a shard retired. The definitions claimed 44 hours of history for 25, so `explain --at` would have taken expired events for none.

**Cause.** The note went by the longest window, so as not to reopen a closed gap. It did so even while that gap was open.

**Fix.** It goes by each type's own gap, which is already right in both cases. That costs nothing.

**Test.** `feature.ARetiredLogTellsOfWhatExpiredBeforeAWindowWasLengthened`.
