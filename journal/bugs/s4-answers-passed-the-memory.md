# With many features, a replica's answers passed its memory

**Fixed.**

**Found by** a developer, following a lead, on real processes: three nodes of 128 MiB with 400 features, and Go clients that offer 30,000 events a second. With two nodes paused, the third peaked at 190 to 424 MiB.

**Cause.** There were two. An answer that no peer covers keeps its rows and values for 5 s, and only the number of answers was bounded. Here each event's values take about 800 bytes.
And a link was read however many of its replies were unwritten. A round takes up to 64 KiB of requests and writes 128 KiB, so long replies or a slow reader filled each link's queue, up to 32 MiB.

**Wrong guess.** We took the first for the whole cause. With only that fixed, the node still reached 194 and 336 MiB.

**Fix.** The open answers' bytes are bounded like their number: the oldest that lack only their cover are given up, and failing that, frames are declined. A loop doesn't read a link whose writes are behind.
The same runs then peaked at 90 and 94 MiB.

**Cost.** A read that waits for its cover behind 8 MiB or more of others may stay `stale` though its cover comes in time. A client that is slow to read has its requests wait.
The bound is for each replica, like the one on unlogged rows, so it adds up on a node with many shards.

**Tests.** `sim.UncoveredAnswersAreGivenUpOnceTheyTakeTooMuchMemory` and `link.ALoopReadsNoFasterThanItsRepliesLeave` fail without their fixes.
