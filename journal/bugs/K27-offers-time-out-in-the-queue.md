# K27: a backfill or an import with little memory didn't end

**Found** in the list of known bugs: about one `cramped5` seed in 900, such as 93000010.

**Cause.** An offer that wasn't acknowledged within its timeout, 1 s or 10 s, was made again under a new token. The leader dropped the old one if it still waited, so it lost its place,
and logged both if it had taken it. A slow shard so did the same work again and again. An import sent all its offers at once, and failed after six timeouts even though the shard was taking its other offers.
I read this from the code, and showed it with an import. I didn't trace the seed.

**Fix.** An offer keeps its token, and is repeated until it is taken or no longer wanted. A leader that has it waiting only keeps it longer, and one that is taking it ignores the repeat.
A node keeps 32 offers of a kind open at a shard, which replaces the backfill's own bound. An import fails only once its shard has taken nothing for a minute.
The estimate of each shard's slowness is gone, and a leader no longer reads its log again for a shard that is down.

An event still ends up whole: a cursor moves only on acknowledgements, as before, and a leader forgets the tokens with its term.

**Cost.** An offer to a shard that is down is repeated every 4 s, not every second, so its delivery can begin that much later.

**Tests.** `sim.ASlowImportEndsAndIsLoggedOnce` and `sim.ABackfillWhoseOffersWaitLongEnds`, which is the seed, failed before.

## A second cause

A later search failed `cramped5` 27200364 in the same way. That backfill never stalled: it ended after about 60 simulated seconds, and the limit is 45. The stream's lag was 237 ms at nearly every look, which is the 250 ms after which
an idle replica saves its applied index. The stream takes only what is saved, and the leader takes rows only while the stream has room. So each 2.7 KB of rows waited for that timer.

A replica that is nearly full now saves at its next tick. In `sim.ABackfillWithLittleMemoryDoesNotWaitForIdleSaves` the backfill took 37 simulated seconds before, and 19 after. The seed passes too, but any change moves a seed.
