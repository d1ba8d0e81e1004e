# With many shards on starved cores, overload ended in serving nothing (partly open)

**Found by** runs [on 18 machines](../scaling.md#gathering-calls), and here while we traced [an import's stall](0.4-B21-a-slow-import-logged-rows-twice.md).

**How it showed.** Three nodes (`--cores 2 --memory 512MiB --shards 20`), eight busy loops and `velocity load --rate 4000` shared four cores. After 15 to 20 s, when the recomputes began, the `ok` answers fell from 3,500 a second to nearly none, and all nodes were unready.

**Cause.** Nothing told the caller to send less until it was too late.

- A caller's window shrinks on late answers, but only to an eighth. If they are still late it takes the delay for distance, and widens again. Twenty such windows are too much for a third of a core.
- A replica warned only by its memory, and at this rate 4 MiB of unlogged rows last for most of a minute.

So the log fell behind: one shard's oldest unlogged write went from 0.8 to 11 s, and its term from 2 to 14. Followers push such writes, leaders deliver the unconfirmed ones to every shard, and a follower that waits 3 s calls an election. All that takes the time which the log lacks.

**Fix.** A replica warns its callers when its loop and its log are both late (`strain.go`). It is the warning that memory gives, so a majority must agree, and older clients heed it.

| it warns | stored in 40 s | `unknown` | the worst second's `ok` | the oldest unlogged write |
| --- | --- | --- | --- | --- |
| never | 58,861 | 36,087 | 0 | 11 s |
| when ticks are 25 ms late | 125,089 | 9 | 644 | 0.8 s |
| **when ticks are 15 ms late, and a write has waited 700 ms** | 113,668 | 118 | 1,034 | 1.1 s |
| likewise, at 12,000 a second | 129,156 | 1,475 | 0, with a generator that was itself late | 1.0 s |

The second row would also narrow a light caller's window on any crowded machine, and the log alone would do so on slow disks. The wait that counts as late is now 200 ms more than the usual, or 750 ms here.

**Cost.** On such cores, some calls that would have been answered late are refused.

**With one shard** and no busy loops, 150,000 a second for 48 s left no write `unknown`, and all was `ok` 1.1 s later. The rate fell from 90,000 to about 45,000 as the memory filled, and stayed there.

**What is left.** That halving, which we take for [the sag of cold keys](0.4-field-6-overload-with-little-memory-serves-almost-nothing.md). We couldn't repeat the run on 18 machines, so its fall to a third stays a known issue. We didn't try overload through HTTP/1.1.

**Test.** `sim.CallersHoldWritesBackOnceStarvedLoopsLeaveTheLogBehind`.
