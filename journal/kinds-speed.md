# What each kind of feature costs

**Problem.** The new kinds had been timed only in backtests and on one worker. Neither has a stream, a recompute, cold loads or a way in, so a kind could have been slow there unnoticed.

## On a cluster

`BenchmarkKinds` in `cmd/velocity` starts a cluster for each kind, with one feature of 10,080 buckets, which is the most there may be. 256 callers then send events through each way in.
One in ten only asks for the feature, by `reply_to` and `features`. An audit follows.

| input | cards |
| --- | --- |
| new | each event has its own |
| hot | one |
| full | five, with an event in every bucket |
| late | one full card, and events up to 23 hours old |
| copies | the same, and each id twice, with another time and amount |

These are a node's µs of CPU for an event, through Go, HTTP and gRPC, with its polling and a recompute. Each is one run of 20,000 events on one node, on busy cores.

| kind | new | hot | full | late | copies |
| --- | --- | --- | --- | --- | --- |
| count | 38, 90, 29 | 16, 83, 30 | 18, 90, 32 | 21, 94, 34 | 26, 88, 38 |
| filters | 37, 85, 33 | 16, 80, 32 | 17, 83, 34 | 18, 88, 34 | 23, 85, 42 |
| min | 24, 86, 29 | 16, 87, 28 | 20, 89, 38 | 24, 90, 37 | 28, 92, 40 |
| avg | 22, 88, 32 | 18, 89, 30 | 18, 95, 37 | 21, 100, 40 | 22, 94, 46 |
| stddev | 23, 90, 32 | 16, 88, 28 | 20, 92, 36 | 26, 100, 38 | 30, 100, 42 |
| excluding-min | 28, 84, 29 | 14, 78, 28 | 28, 90, 41 | 28, 98, 42 | 33, 108, 42 |
| excluding-stddev | 22, 85, 30 | 15, 82, 28 | 24, 98, 40 | 31, 104, 45 | 34, 100, 49 |
| excluding-last | 36, 88, 28 | 13, 82, 30 | 33, 96, 42 | 32, 94, 42 | 42, 100, 44 |
| excluding-distinct | 28, 80, 29 | 14, 76, 28 | 16, 80, 30 | 18, 84, 34 | 24, 102, 39 |
| month | 22, 82, 32 | 16, 88, 28 | 16, 90, 30 | 20, 87, 31 | 20, 94, 34 |
| reset | 36, 90, 29 | 19, 82, 32 | 24, 89, 34 | 28, 85, 39 | 34, 106, 44 |

No value was flagged, and every audit passed. The way in costs more than the kind does. These callers are too slow to fill frames, so most of that is polling and system calls.
A cluster's first run also pays for its fresh memory.

## The worst

That was an extreme with `exclude_current` on a full key. A read looked at the best value of each of about 1,500 pages, and leaving the event out did so again.

| change | `max`, µs | `last_seen`, µs |
| --- | --- | --- |
| before | 7.7, 8.2, 9.1 | 10.3, 10.1, 10.5 |
| the best time is in the last page that has any, or the first | 10.0, 9.3, 8.8 | 4.7, 4.6, 4.6 |
| **and an event that isn't the extreme needn't be left out** | 4.5, 4.2, 3.8 | 5.5, 4.9, 3.9 |

These are three runs in turn of `BenchmarkKinds` in `internal/counters`, on busy cores. A count takes 1.2 µs there. The second change also took a `max` with 168 buckets from 4.1 µs to 2.3.
We didn't keep the best page of a `max`. It would save 2 µs more on such keys, and need care at every expiry and displaced copy.

Afterwards, on three nodes with 10,000 events a run, `last_seen` with `exclude_current` took 17 µs on full keys through Go, and a count 16. No kind took twice a count's time on any input, and again nothing was flagged.
