# One node's clock decided whether a busy client relayed

**Found by** reading [the fix for slow clients](0.4-arrival-1-slow-clock-client-backdates-arrival.md). No release had it, and it wasn't staged on real processes.

**Cause.** A client went by the last welcome. A node that is cut off, or has just started, doesn't know that its clock is wrong.
A fast one made busy clients relay until their next reading, 5 s later. A slow one let a slow client date its own events for a minute.

**Fix.** A client keeps the readings of its last three nodes, and goes by most. On a tie it relays. While any is ahead, it reads one every 5 s.

**Cost.** Two more comparisons for each batch of calls. A client whose monotonic clock stood still needs two readings to find out.

**Test.** `pool.OneNodesClockDoesNotDecideWhetherAClientIsBehind` failed in all six cases before.
