# Offering shed events to every node fed an overload

**Found** by the test of [the fix for cut-off nodes](0.4-clients-1-cut-off-node-fails-bursts.md); no release had it. Of 960,000 events from 40 quiet clients, 68,000 and 139,000 were stored, against 138,000 and 189,000 with 0.4's client.

**Cause.** An event that one node refused went to the others outside the allowance for hedges, also if it was shed as `overloaded`.

**Fix.** Those are charged to the allowance again, as in 0.4.

**Cost.** A node whose drain had run out gave that reason too, [which needed a fix of its own](0.4-relays-2-long-drain-flags-relayed-reads.md).

**Test.** `relay.ShedEventsAreNotOfferedToEveryNode` requires just as many further sends as the allowance has.

**Measured again** after [calls began to leave a node that flags](0.4-relays-1-short-deadlines-never-leave-a-cut-off-zone.md), on a shared machine. Thousands of events stored, in each run:

| client | runs |
| --- | --- |
| 0.4's | 113, 170, 118, 88, 230 |
| before that change | 127, 87 |
| with it | 84, 101, 76, 136, 117 |

That change shows no cost. The ranges overlap 0.4's, but the means are about 30% lower.

**That gap didn't repeat.** We ran the clients in turn, on four cores of their own in a busy machine:

| client | runs | mean |
| --- | --- | --- |
| 0.4's | 126, 130, 146, 130, 109 | 128 |
| this one | 106, 165, 71, 54, 145 | 108 |
| 0.4's, later | 125, 183, 121, 203, 220, 148, 213 | 174 |
| this one | 95, 285, 176, 268, 227, 170, 144 | 195 |
| never leaving a node that flags | 251, 145, 143, 204, 222, 130, 257 | 194 |
| not counting late `overloaded` answers as flags | 200, 221, 137, 258, 184, 125, 271 | 200 |

Over all twelve pairs that is 155 against 159, and single runs differ fivefold. Counting work says the same: both clients made 1.11 sends for each call, and under 200 of a million were outside the allowance.
We had suspected the last two rows' rules. Neither made a difference, so nothing was changed.
