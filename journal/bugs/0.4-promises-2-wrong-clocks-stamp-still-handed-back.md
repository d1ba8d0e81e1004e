# A wrong clock's stamp was still handed back with other failures

**Found by** the test of the record against every promise. It is the rest of [an earlier fix](0.4-leads-5-clock-skew-reply-has-the-wrong-time.md).

**How it showed.** A proxy was ten minutes behind, and one node paused. Of 100 events, 86 timed out with that clock's `time`. Their retries were stored outside the window, and a count of 601 read `ok` 429.

**Cause.** The stamp was withheld only if that very call ended as `clock_skew`.

**Fix.** An event that isn't stored also gets no stamp if:

- a call has ended as `clock_skew`, and no event has been stored since. This works with 0.4's nodes, and after a pause of the whole machine.
- half of the nodes whose clocks the client has read would have refused it. This covers the first calls after a step of the clock, and a node that has just started.

**Weighed, and not built.** Keeping the weightiest refusal of a call does nothing for one that reached only the paused node.

**Cost.** A stored event reads one more flag. A node reads its peers' clocks only when it dials them. So after all clocks are stepped, or after welcomes that took over a second, it withholds sound stamps from failed events, whose retries are then stamped anew.

**What stays.** A process that has never reached a node can't know that its clock is wrong.

**Tests.** `client.NoFailureHandsOutAStampWhileTheClockIsInDoubt` fails without the fix, and `pool.AStampIsJudgedByTheNodesClocksOfItsTime` holds the second rule. The find's script counts 601 of 601.
