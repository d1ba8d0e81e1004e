# `erase --wait` lasted as long as an overload

**Found by** [the check of 0.4](../checking-0.4.md), and again by the test of erasures.

**How it shows.** Confine three nodes (`--cores 2 --memory 128MiB`) and `velocity load --rate 150000 --lanes 1 --check-events 100000` to four cores. After 8 s, run `velocity erase card=tok_1 --yes --wait`.
In one run of three it took 43 s, and so returned only after the load had ended. `velocity_recompute_lag_seconds` rose by one each second throughout. The other two took 18 and 22 s; the last of those was at 100,000 a second.

**Cause.** An amendment counts the provisional rows again, in passes, until at most one step of the stream is left (`takePass` and `endPass` in `internal/counters/amending.go`). Nothing makes a pass faster than the stream.
It does the same work for a row, but on crowded cores it rests for 2 or 20 ms after a step of about 0.1 ms, and has the disk's slowest lane. A stream that is pressed takes no rests.
So the second pass can leave more than the first: 16 MB of runs became 20 on one node, and 28 became 58 on another. A step was 1.4 MB. No recompute runs meanwhile, and the sweep can't begin.

The sweep is slow for the same rests, but its work is fixed. It took 6 to 30 s on a node, mostly for the log.

**Tried, and not kept:** a patch that ends the rests once a pass has failed to halve what is left. With it the test's amendment ends.
A first form decided that only between passes. It took the 58 MB to 14, 5, 2.4, 1.1 and none, in 6 s.

| build, memory | offered | `erase --wait` | the largest peak of a node |
| --- | --- | --- | --- |
| unchanged, 128 MiB | 150,000; 150,000; 100,000 | outlasted the load; 18 s; 22 s | 181; 155; 150 MiB |
| first form, 128 MiB | 150,000; 100,000 | 32 s; 61 s | 208; 291 MiB |
| the patch, 128 MiB | 150,000; 150,000; 100,000; 100,000 | 28 s; 18 s; 22 s; still waiting at the run's end, after 30 s | 292; 204; 146; 220 MiB |
| unchanged, 512 MiB, beside two busy loops | 100,000 | 26 s | 432 MiB |
| the patch, likewise | 100,000 | 19 s | 418 MiB |

These are single runs on a shared machine, with the erasure 8 to 24 s into the load. The first had the generator from before [its fix](0.4-field-6-overload-with-little-memory-serves-almost-nothing.md).

It had two faults. The first job still rested, and once took 26 s, while 45 runs piled up and the rate that was served fell by half. And a node could stall, with its heap at 184 MiB.

## The stall

We guessed that it followed the amendment, through filters that had too little room. That was wrong: the next stall came 13 s before that node's amendment ended, and another just as it began.
In 4 s the node applied one entry, heard no peer, and grew from 214 to 280 MiB. Just before, it had sought 25,700 ids on disk, against 5,600 in its life until then.

Being behind made a replica do more work, in two ways:

- The log brought it a write first, and then it came to the caller's frame, up to 5 s old. It read all those keys again, for a caller that had long had its answer. The ids had left RAM by then, so each was an old copy.
- The last replica to amend leaves its values to the others, so callers don't wait for it. It still worked them all out, with the look-ups of erased marks that the others were rid of.

## Fix

- An amendment presses once the stream is six steps ahead of the exact runs (`setPace`), whichever job it is in. Until then it gives way as before.
- A replica reads no values that it leaves to the others. It now also leaves them those of a write that is over half a second old and that the log has brought, if a majority of its peers can give values.

With both, the same scene took 22 s, no node was seen unready, and the peaks were 145 to 149 MiB. Three runs with the patch, just before, took 33 to 39 s with peaks of 172 to 280.

**Cost.** A long amendment competes with requests as their equal where cores are crowded. Nothing proves that a pass outruns the stream: it does the same work for a row, and the stream is idle for most of the time.
Holding the stream back would prove it, and would turn a slow or stuck pass into refused writes, so we didn't.

**The case of 200 events a second** after an import of 300,000 rows took 6.5 s, beside six busy loops on four cores.

**Tests.** `counters.AnAmendmentEndsUnderALoadThatLasts` charges simulated time for each rest. `sim.AReplicaThatIsBehindDoesNotReadWhatTheOthersHaveAnswered` counts touches, and `sim.AReplicaThatIsBehindGivesValuesWhileAPeerIsDown` is its limit.
