# On a slow disk, the stream competes with the log (open)

**Found** in the list of known bugs, from [the long burst](../long-burst.md#left-largest-first).

**How it shows.** If the disk can't keep up with a burst, the log falls behind and events are refused, though memory has room for the stream to wait.

**Cause.** The stream doesn't give way to the log. It would need a lane below the log's, with a pace that follows the sync's time.

**Not fixed.** The list's other half, [many shards with slow syncs](0.4-slow-syncs-took-turns.md), is open too.

**Test.** `counters.KnownBugASlowStreamCompetesWithTheLogThoughItHasRoomToWait`.
