# A new event type got `explain --at` refused

**Found by** the test of the fixes to `explain --at`, which caused it. Release 0.4 gives the right value.

**How it showed.** A 7-day feature was added on a new event type. On day 11, explaining day 9's reply was refused for possible replays, though nothing had expired.

**Cause.** `History.ExpiredBefore` took the time of a type's declaration for a gap that 0.4 noted after leaving out expired events. The definitions stored both alike.

**Fix.** A new type gets an `expired` of 1 ms, which is true, and travels in backups and exports as any other does. A member of its own would have had to be added to each of those.
When two gaps meet, that note stands only if it came with the later one. Otherwise it would hide an expiry that 0.4 left undated.

**Cost.** None. A type that was declared while nodes of 0.4 ran may lack the note, and is then still in doubt for its first id memory.

**Test.** `feature.NothingOfANewEventTypeHasExpired`.
