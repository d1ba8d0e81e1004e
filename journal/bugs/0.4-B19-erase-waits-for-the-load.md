# `erase --wait` lasts as long as an overload (open)

**Found by** [the check of 0.4](../checking-0.4.md), and again by the test of erasures.

**How it shows.** Confine three nodes (`--cores 2 --memory 128MiB`) and `velocity load --rate 150000 --lanes 1 --check-events 100000` to four cores. After 8 s, run `velocity erase card=tok_1 --yes --wait`.
In one run of three it took 43 s, and so returned only after the load had ended. `velocity_recompute_lag_seconds` rose by one each second throughout. The other two took 18 and 22 s; the last of those was at 100,000 a second.

**Cause.** An amendment counts the provisional rows again, in passes, until at most one step of the stream is left (`takePass` and `endPass` in `internal/counters/amending.go`). Nothing makes a pass faster than the stream.
It does the same work for a row, but on crowded cores it rests for 2 or 20 ms after a step of about 0.1 ms, and has the disk's slowest lane. A stream that is pressed takes no rests.
So the second pass can leave more than the first: 16 MB of runs became 20 on one node, and 28 became 58 on another. A step was 1.4 MB. No recompute runs meanwhile, and the sweep can't begin.

The sweep is slow for the same rests, but its work is fixed. It took 6 to 30 s on a node, mostly for the log.

**Tried, and not kept:** [the patch](0.4-B19-erase-waits-for-the-load.patch) ends the rests once a pass has failed to halve what is left. With it the test's amendment ends.
A first form decided that only between passes. It took the 58 MB to 14, 5, 2.4, 1.1 and none, in 6 s.

| build, memory | offered | `erase --wait` | the largest peak of a node |
| --- | --- | --- | --- |
| unchanged, 128 MiB | 150,000; 150,000; 100,000 | outlasted the load; 18 s; 22 s | 181; 155; 150 MiB |
| first form, 128 MiB | 150,000; 100,000 | 32 s; 61 s | 208; 291 MiB |
| the patch, 128 MiB | 150,000; 150,000; 100,000; 100,000 | 28 s; 18 s; 22 s; still waiting at the run's end, after 30 s | 292; 204; 146; 220 MiB |
| unchanged, 512 MiB, beside two busy loops | 100,000 | 26 s | 432 MiB |
| the patch, likewise | 100,000 | 19 s | 418 MiB |

These are single runs on a shared machine, with the erasure 8 to 24 s into the load. The first had the generator from before [its fix](0.4-field-6-overload-with-little-memory-serves-almost-nothing.md).

**Why it wasn't kept.** A node whose long amendment ends under overload can stall. In the worst run it applied 22 entries in 4 s, where 275 was usual, and its heap went from 45 to 184 MiB. Its stack showed the worker loading cold keys.
It was then unready for the remaining 36 s. A container would have been killed, which is worse than a late erasure. We caught no profile of that stall, so its cause is a guess:

- The amendment's runs share the filters' room with those that they replace, and a filter keeps the size that it got when it was written (`FilterRoom.wordsFor`). So after a long amendment many look-ups may read in vain.
- `WorkerPool.Amended` also has every absent key sought in all runs.
- Callers don't wait for the last replica to amend (`OthersAmendedMore`), so nothing slows them when it falls behind.

**To try next.**

1. Take CPU and heap profiles just as a node's recompute lag falls from over 15 s. Count the vain reads before and after.
2. Mend that, apply the patch, and time it at the peak, where a pass without rests may cost latency.
3. The patch gives no bound either: a pass may still be slower than the stream. For one, count what is left against the replica's budget once a pass without rests fails to gain.

**The suspects.** Looking up erased marks (`inline/unamended.go`) can't be the cause with one tombstone. We didn't try many. Nor did we repeat the case of 200 events a second after an import, so that may have another cause.

**Test.** `counters.KnownBugAnAmendmentEndsUnderALoadThatLasts` charges simulated time for each rest.
