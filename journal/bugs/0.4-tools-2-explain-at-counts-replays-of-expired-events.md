# `explain --at` counted the replays of expired events

**Found** by the test of the operator's tools, on real processes. Ids were sent on day 0 and again on day 5. A 7-day count said 1 on day 11, and was explained as 3 on day 14.

**Cause.** Both checks, of the logs and of a restored history, asked for the window, and not for the id memory before it.

**Fix.** Each shard says from when its log is whole, and the map does for earlier logs. An explanation is refused if one of its events, or its reset, lies within an id memory of that. An event that a present value would still count is never in doubt.
The manual of backtests had the same mistake in its advice on where to start.

| option | why not |
| --- | --- |
| Require the id memory for every key | The log keeps just the longest window and its id memory, so that feature could hardly ever be explained |
| Give the right value | Nothing remains of the first copy |
| Keep the log longer | It only moves the edge |

**Cost.** For the longest feature, a key with an event that has since left the window is refused once the log before it has expired, even if that was no replay. A node of 0.4 that takes part in the answer checks only the window.

**Test.** `sim.AnEarlierValueIsRefusedOnlyIfOneOfItsEventsMayBeAReplayOfAnExpiredOne` fails without the check. The script passes.
