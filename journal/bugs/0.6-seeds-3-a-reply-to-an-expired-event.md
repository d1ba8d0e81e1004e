# A reply to a copy of an expired event differs from the oracle (open)

**Found by** a search of the counters' seeds 1 to 1,826, for another purpose. Seed 1577 failed, and fails on the code before the fixes at the limits too. Release 0.6 wasn't tried.

**How it shows.** An event has two copies with one time and revision 2. The first has expired, and the second hasn't. A third copy, with revision 3, is scored 65 days after that time. Its sum is 0, where the oracle wants the second copy's amount.

**Cause.** Not traced. It resembles [the earlier replies to expired events](counters-replies-to-expired-events.md), where the oracle was wrong and only the scored event's share of its own reply differed.

**Test.** `counters.KnownBugAReplyToAnExpiredEventDiffersFromTheOracle`.
