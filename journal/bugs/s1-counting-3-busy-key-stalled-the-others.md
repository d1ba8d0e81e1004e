# A corrected import of a busy key stalled the other keys (s1-counting-3)

**Found** by the tester of the fix for K18, whose regression it was. **Fixed.**

**How it showed.** 200,000 rows of one merchant were imported again, an hour earlier. Live events on another merchant stalled for 1 to 2 s, and a few timed out.

**Cause.** The corrections waited in their key's queue for their ids' older copies. Once those came, the worker did the whole queue in one turn, although commands have always had to take turns.
Ranked extremes made each correction costly enough for that to show. A queue that waited for a cold record or for a recompute's correction had the same flaw.

**Fix.** Queues whose wait has ended share 256 touches in a turn, though each does at least one, while its records are at hand. A key with more is paused. The paused keys share another 256 in each turn, in rotation, and the commands go on between.

**Cost.** A counter for each touch that has waited. A correction costs what it did.

| the tester's scene, one run each on a shared machine | live events | over 100 ms | slowest |
| --- | --- | --- | --- |
| before | 114 stored, 1 unknown | 78 | 1.00 s, the timeout |
| after | 189 stored | 97 | 0.18 s |

**Test.** `counters.OtherKeysGoOnWhileABusyKeyCatchesUp` failed before. It goes by the order of the replies, not by time.
