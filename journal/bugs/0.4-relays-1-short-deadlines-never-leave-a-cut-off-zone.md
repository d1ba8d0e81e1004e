# Quiet clients with short deadlines never left a cut-off zone

**Found** by the test of 0.5's fixes to relays. With nine nodes and the clients' own zone cut from the others, none of 4,455 calls with a deadline of 50 ms succeeded. With 1 s all events were stored, but only 45 of 910 reads in bursts were answered. On 0.4 every call fails.

**Cause.** A relay avoided a node only once another had answered the same call in full. The link to another zone was three hedges away, and the first two used up the allowance.
On a crowded machine there is no time for even one. And avoidance ran out every 2 s, so real calls paid to find out again.

**Fix.**

- A node whose last answer was flagged comes after the others, whether or not they have done better. It still comes before one that has gone silent, or an outage of one shard would send calls to a paused node.
- It gets its calls back only by answering in full. For that it is sent a spare copy of a call, at most ten times a second, so no caller waits for the result.
- A hedge prefers a zone that the call hasn't tried.
- A flagged call goes to a node that has been answering in full, whatever the allowance. Once all flag, that ends.

Answers that come in time to say `overloaded` count for none of this, [since that fed an overload](0.4-relays-3-overload-stores-less-and-leaves-events-unknown.md).

**What failed.** At first a node was only marked as flagging or not. One timeout beyond the zone then made all equal, and calls went back to the cut-off zone: one kind of client still lost 337 of 1,440. Now the node with the fewest flagged answers in a row comes first.

**Weighed, and not built.** A cut-off node could refuse relayed calls at once. But it can't tell that from being the last one running, when its stale values are wanted.

**Cost.** While one shard of several is down, calls wander over a client's three or four links, and so may leave its zone. Hedges cross zones.

**Test.** `relay.BurstsOfReadsLeaveACutOffZoneAndReturn`. All 1,940 reads failed before in each of its four cases. `relay.OneFlaggedBurstBeyondACutOffZoneSendsNoCallsBack` failed with the first try.
In the find's script no call fails now.
