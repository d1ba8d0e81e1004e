# Under lasting overload, small nodes seemed to serve almost nothing

**Found by** the test of overload, on real processes. **The fall to nothing is fixed. The sag and the memory aren't.**

**How it showed.** Three nodes (`--cores 2 --memory 128MiB`) and `velocity load --rate 150000 --duration 40s --lanes 1 --check-events 100000` shared four cores. The `ok` answers fell from about 16,000 a second to 0.

**Cause.** The fall was the generator's. A lane that couldn't keep up skipped only the requests that were over a timeout late, so it stayed just one timeout behind. Requests are timed from when they are due, so every good answer then counted as `late`.
In our run, 290,043 did. The nodes' `velocity_replica_home_events_total` tells the two apart:

| seconds | `ok` a second, by the generator | events a second, by a node |
| --- | --- | --- |
| the first four | 39,000 to 55,000 | 47,700 |
| about 33 to 36 | 21,600, falling to 1,500 | 19,500 |
| the last three or four | 0 | 24,600 |

**Fix.** A lane that is a whole timeout behind skips until it is half a timeout behind. Skipped requests still count as missed deadlines, and the others are still timed from when they were due.
Skipping all the backlog would work too, but would drop twice as much after one stall.

**Cost.** After a stall of just over a timeout, the generator skips half a timeout's requests that it used to send.

**Afterwards,** the original script's rates went from 37,330 to 16,423, from 32,320 to 20,176, and from 36,871 to 19,682. It wants half, so the first still fails. So do all three peaks, of 143 to 149 MiB.
Over 100 s at 100,000 a second, the rate stopped falling after about 25 s, near 20,000. A second caller was all `ok` at the first look, 1.1 s after the load. That run had a [patch for erasures](0.4-B19-erase-waits-for-the-load.md).

**What is left** is [the known sag](K46-lasting-overload.md), whose cost is cold keys. In 40 s the resident records shrank from 20 MiB to 7, as the counters' other memory grew from 7 to 21.
Near the end, a node spent 15% of its time asking the runs for keys, 15% evicting, 14% prefetching, and 26% in all its jobs. The recompute stayed within 11 s.
Neither suspect, the search for older copies or for erased marks, had as much as 5%.

Under this load a node is now and then unready for some seconds, while the other two serve. One that was paused for 3 s was ready again within 9 s.

**A wrong guess** was that the nodes' background jobs starve until nothing is served. The report's `flagged` and `generator_lateness` had the answer all along.
We didn't run 0.3, so we don't know why its one run passed. The other reported collapses under `velocity load` should be checked for `late` first.

**Test.** `load.ALaneThatCantKeepUpStillShowsWhatIsServed`. Before the fix, 2,629 of its 3,869 instant answers were late.

**Later,** once [a replica that is behind did no needless work](0.4-B19-erase-waits-for-the-load.md#the-stall), the script's rate went from 44,465 to 27,034, with 305 writes `unknown`. That is over half. Its peak of 149 MiB [still fails](0.4-B31-memory-past-the-bound.md).
