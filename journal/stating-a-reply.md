# When an explanation may state a reply

**Problem.** `explain --at` printed "the reply comes to the same" whenever one event had arrived in that millisecond. Two scripts compared that with the replies that a client got.

- After a filter was added to a count, a reply that had 6 was said to have had 2. The recount used today's rule.
- With four callers on one card, 49 of 116 stated values were too low under `strict`, and 5 of 105 were wrong without. A reply counts events that reach its replica while it is in flight, and may miss earlier ones that aren't yet acknowledged.

The command exists to answer complaints, so a confident wrong figure is worse than none.

| option | outcome |
| --- | --- |
| Log what was served | Not built. Every event would pay for it, and only its caller knows which of several replicas' answers it used |
| Give the least and the most | Not built. An earlier copy or a reset lowers a value, and an average has no order, so the bounds would take every subset of the neighbours |
| A margin of some milliseconds | Not built. One caller's 300 replies were all stated rightly, so this would look right. But arrivals are dated by callers' clocks, which may differ by seconds |
| Never state a reply | Not built. Most keys have no neighbour within seconds, and there the log does settle it |
| **Always recount, and state the reply only without a doubt** | Chosen |

`scored.recounted` is the old figure under an honest name. `reply` keeps its documented meaning, and is absent in doubt, as it already could be.

**The margin follows from the system's limits.** A call takes a new `as_of` after 3 s, unless its last second has begun. A caller's clock may be 1 s ahead or 5 s behind. That makes 10 s.
An earlier call had ended once its frame was logged. A row that its leader had to deliver, as an import's is, reached the key's shard at a time that its home doesn't know, so it is a doubt for its whole window.

**The rule.** A group never changes, so an event whose version is at least its group's was scored under today's rule. Regrouping renews the group too, which gives a needless doubt.
A restore or a move may give an event another version, so only a row with its call's own stamp counts as proof.

**Siblings.** An erasure takes members from a distinct count's past, and an imported row never had a reply. Both were stated too, and are doubts now. So is a node of 0.5, which sends no evidence.

**Result.** Neither script finds a wrong statement. That is because none of their replies is stated: all their events are milliseconds apart.
`sim.AReplyIsStatedUnlessAnotherCallMayHaveOverlappedIt` has one that is stated, between neighbours 12 s away.

**What no log can show.** A reply may have flagged the feature, or counted an unacknowledged event that a fault then lost.
