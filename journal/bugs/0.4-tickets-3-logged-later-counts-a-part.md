# `logged_later` counted only a part of the late events

**Found** from a comparison with release 0.4, in which half of all explanations differed in it.

**How it showed.** In the simulator, two events in a window arrived after the explained time, and `logged_later` was 1. With any such number, the command warns of restores and retired shards. The value was right.

**Cause.** Unless events have moved, a search ends soon after the explained time, and counted what it met on its way. That was a second's worth in 0.4, and [over a minute's](0.4-data-12-backtest-of-export-sees-later-outcomes.md) since.

**Fix.** The number is given only if every shard has searched to its log's end, as after a restore or a retirement. It can still be more than 0.4's for a time in the last minutes, and is then the whole count.

**Cost.** None. A shard's answer has one more member, which 0.4 neither sends nor reads.

**Test.** `sim.AnExplanationCountsAllThatWasLoggedLaterOrNone` fails without the fix.
