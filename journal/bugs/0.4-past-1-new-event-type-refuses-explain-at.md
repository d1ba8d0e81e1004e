# A new event type gets `explain --at` refused (open)

**Found by** the test of the fixes to `explain --at`, which caused it. Release 0.4 gives the right value.

**How it showed.** A 7-day feature was added on a new event type. On day 11, explaining day 9's reply was refused for possible replays, though nothing had expired.

**Cause.** `History.ExpiredBefore` takes the time of a type's declaration for a gap that 0.4 noted after leaving out expired events. The definitions store both alike.

**Why it stays for now.** Without that rule, history that 0.4 restored is explained as `ok` 0, which is worse than a refusal.

**Left to try.** Mark the types that this release declares. There is no test yet.
