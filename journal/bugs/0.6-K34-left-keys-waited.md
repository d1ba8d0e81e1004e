# A replica went on leaving keys to peers that a caller got no values from

**Found by** the simulator's scenarios, when [two of three](../two-of-three.md) became the default. We had listed two forms as limits, and narrowed a test for a third.

**How it showed.**

1. A caller that reached one node got a third of its values as `unavailable`, for as long as that lasted. Release 0.5 gave `stale` ones.
2. If a node died while another caught up, a third of the keys waited for 1.2 s.
3. Beside a replica that couldn't correct its counts for an erasure, a caller that missed another got `erasing`. So did every caller while that other node was down.

**Cause.** A replica went only by the peers that it reached itself, and by whether they gave any values at all. And it always waited as long as it must after a pause of its own.

**Fix.**

1. Each frame names the seats that its coordinator can't reach. A replica applies its usual rule to each such caller's peers too, and takes the keys on once a caller has needed that for 0.3 s. It ignores a caller that doesn't hear it either, which is more likely stuck itself.
2. A replica that hears one peer say that it is aside wasn't paused itself. So it misses the other after two beats, and acts at the next tick.
3. A peer that has lagged in its corrections for 2 s doesn't count. And while a node is down, the replica that lags lets the other's values go first.

| passed over | why |
| --- | --- |
| Take the keys on when a call is sent again | Overload does that too, and taking on would then add to it |
| One flag that says "I miss some node" | The replica couldn't tell a caller that misses a dead node from one that misses the only other live one |
| Count all keys whenever a peer is aside, or lags in its corrections | One faulty node, or any large erasure, would then add half to the others' counting |
| Read a left key from the runs for one call | The rows that the runs lack would have to be searched each time |

**Cost.** One byte in a frame while a seat is unreached, from cluster version 4. One caller that is cut off can keep a replica counting all keys, which takes about a tenth more CPU.

**Left.** A caller needs 750 ms to find that a node is silent, unless its connection breaks. So in the first and third forms its calls are still flagged for about a second. Go clients of release 0.6 name no seats.

**Tests.** `sim.RuleAReplicaTakesOnItsKeysForACallerThatReachesNoOther`, `sim.RuleKeysAreTakenOnOnlyForACallerWhoseOtherReplicaGivesNoValues`, `sim.ASurvivorCountsAllKeysAsSoonAsItsCatchingUpPeerStores`, `sim.OneReplicaThatCannotSweepFlagsNothingOnceCallersHaveMissedAnother` and `sim.OneReplicaThatCannotSweepFlagsNothingWhileAnotherIsDown`.
