# What the fixes to 0.2 cost

**Question.** A dozen fixes touched the request path: longer id memories, ranked extremes, paged records, admission in the caller, and checks on disks and claims. None was timed alone.

**Method.** `efaac28` against `fcd9a36`, in turn, on a 32-core machine that ran nothing else: three nodes of six cores, 2 million preloaded cards, and 45 s of the attack mix at 165,000 events/s.
A second series timed `2363ddd`. Each build's warm-up is in brackets.

| build | p99 | p99.9 | CPU µs | steal |
| --- | --- | --- | --- | --- |
| `efaac28` | (3.46) 1.75, 1.62, 1.56 | (6.34) 3.71, 3.66, 3.47 | (16.8) 16.3, 15.8, 15.7 | (20.5) 1.6, 0.9, 0.6 |
| `fcd9a36` | (2.56) 1.67, 1.65, 1.50 | (7.94) 3.01, 3.42, 2.72 | (18.9) 16.4, 15.9, 15.7 | (5.7) 2.9, 1.3, 0.8 |
| `2363ddd` | (1.68) 1.62, 1.58, 1.53 | (2.67) 2.51, 3.14, 2.59 | (16.2) 16.3, 15.7, 15.8 | (2.1) 1.0, 1.0, 0.8 |
| `fcd9a36` | (2.35) 1.62, 1.48, 1.52 | (5.86) 3.02, 3.50, 2.78 | (18.1) 15.9, 15.4, 15.8 | (7.9) 1.2, 0.6, 0.9 |

**Result.** The median p99 was 1.62 ms against 1.65, and the CPU for an event 15.8 µs against 15.9: no difference that three runs can show. The p99.9 was worse in all three pairs, 3.5 to 3.7 ms against 2.7 to 3.4.
The second series had a p99 of 1.58 against 1.52, and a *better* p99.9 in all three pairs. So both differences are probably noise.

**Later fixes** stopped nicing background threads, and added reserves for callers, a check for erased identifiers, and a note in each log write. Niceness matters only once runs are merged, so `b1a08ae` was timed for 90 s over 30 million cards.

| build | p99 | p99.9 | CPU µs | steal |
| --- | --- | --- | --- | --- |
| `b1a08ae` | (1.86) 2.11, 1.88, 7.39 | (3.57) 43.8, 3.68, 13.5 | (18.7) 18.0, 18.6, 18.1 | (2.3) 1.3, 3.1, 10.1 |
| `fcd9a36` | (5.98) 1.94, 2.24, 1.66 | (12.7) 3.54, 4.22, 2.91 | (19.9) 18.2, 18.1, 17.9 | (104) 5.5, 5.7, 1.5 |
| `bac642e` | (1.70) 2.42, 1.84, 3.01 | (3.23) 54.8, 3.82, 6.24 | (18.1) 17.5, 18.2, 18.3 | (1.3) 1.3, 2.5, 9.1 |
| `fcd9a36` | (4.48) 2.21, 1.75, 1.74 | (8.13) 4.19, 3.94, 3.23 | (20.2) 18.6, 17.8, 17.8 | (62) 9.3, 2.2, 2.1 |

The last two rows are a second series. The median p99 was 2.11 ms against 1.94, and then 2.42 against 1.75, which is outside the second release's range. The CPU was within 3%.

**The stalls weren't the fixes'.** Each series had one run with hardly any steal, in which answers took up to 71 or 81 ms, and none came for 41 ms. [The machine was writing out the builds' files](bugs/stall-of-41-ms.md),
and the second release stalls alike in that place of a series.

**On a quiet host, after a `sync`,** a series timed `530e44c`, which has the reserve for light callers, longer turns for the log and the changes to keys' queues.

| build | p99 | p99.9 | CPU µs | steal |
| --- | --- | --- | --- | --- |
| `530e44c` | (2.10) 1.85, 1.81, 1.78 | (4.35) 3.62, 5.38, 3.58 | (18.5) 18.0, 17.7, 17.8 | (3.3) 1.1, 2.6, 1.2 |
| `fcd9a36` | (5.34) 1.58, 1.59, 1.56 | (10.3) 2.78, 2.99, 3.26 | (20.3) 17.4, 17.5, 17.1 | (85) 0.9, 0.9, 0.7 |

The median p99 was 1.81 ms against 1.58, with no overlap. In `530e44c`'s worst run no answer came for 25 ms, and we don't know why.

[The manual's series](figures-of-0.3.md#release-03) timed `662c557`, which adds answers that are bounded by bytes, links that aren't read while their writes are behind, background jobs that rest, and a look at the peers for each frame.
The median p99 was 1.75 ms against 1.72, and the CPU for an event 18.0 µs against 17.9. One of the second release's runs had 5.82 ms. So the round's fixes cost at most about 0.2 ms at the p99.

**What it doesn't show.** A fresh cluster has few runs, so it hardly pays for [the longer id memory](bugs/K19-an-id-counts-twice.md), which doubles the log and the filters that a new id asks.
HTTP, gRPC and five minutes at the peak weren't timed.

The costs in availability are in each bug's file. The largest are that a shard whose processes were all killed [needs all of them back](bugs/K2-folders-left-behind.md),
and that after the control shard's accepted risk [every shard waits for the others](bugs/K6-two-sides-serve.md).
