# Runs, for the stream and the recompute

**Problem.** The first recompute read a key's old record to write its new one, which took 2.5 to 3.6 random reads an event, and the stream kept its own copy of busy keys.

**Choice.** Both paths use one *fold*: sort a range of the log by key, and write what it adds as an immutable run. The stream folds rows that are in RAM into provisional runs, and the recompute reads the log again and replaces them.
A run depends only on the set of its rows and on the runs before it. Ids, members and keys are three tables of one file, so one rename of a manifest publishes them together.
Six runs merge into one, which trades bytes written against filters to ask. [Counters](../docs/counters.md) describes them.

| | µs an event, at best and on a busy machine | budget | bytes written |
| --- | --- | --- | --- |
| stream | 2.1, 3.8 | 1.2 | 178 |
| recompute | 3.2, 3.7 | 1.2 | 178 |
| a merge of six | 0.8, 1.25 | | 138 |

Prefetching in the sorter took 12% off a fold. Gaps with a stated length and word-wide filter writes took another 10%. The profile is now flat, at about seven sorted items an event.

## The wrong guess: that one thread would do

The prototype's background cost 0.9 µs an event, so a step is one job, which computes and then waits for each write. A step can't start before the last has ended, since it looks ids and members up in it.
In a node the stream manages about 250,000 events/s beside a saturating load, and 130,000 on five contended cores. The recompute does the same work at a lower priority.

At 169,000 events/s with 30 million cards, a node had 15 runs after five minutes, and from the fourth on many answers weren't `ok`. That run didn't record their reason.
On five cores, the stream's lag was seen to reach its limit, and writes to be refused. The likely loop: the recompute falls behind, provisional runs pile up, and each costs every id and member another filter.
The nodes were also at 19.8 GB of a bound of about 21, where the collector runs more often, so that needs ruling out.
A late stream's writes now go in the scheduler's quickest lane, which wasn't timed by itself. **This is the likeliest reason that the engine misses its first target.** The plan was to divide a fold by key range over several threads.

## What was done instead

Threads would have spent more of the six cores that the requests need. So the fold was made to do less, and it is still one thread. A rerun gave the reason that had been missing: `overloaded`.

| change | gain |
| --- | --- |
| Items of 32 bytes, sorted by value. Copies found by sorting the ids, so that only they meet an id index. A key takes each member to be new, and only the others send it a move. A single event is stated as it is | together, side by side on a busy host: 3.8 µs to 2.3, and 183 bytes to 146. A resident record went from 42 bytes to 38 |
| The recompute hashes what it would write, and confirms the stream's run if that is the same | 146 bytes an event neither written nor freed. At the peak both paths already took steps of one size, so the recompute had been joining nothing |
| Filters of 27 bits for ids and 32 for members, and 64 KiB read when look-ups are dense | by arithmetic, 26,000 blocking reads a fold had been most of its time. Not timed by itself |
| Six runs merge only if none is over a quarter, unless there are many | 615 bytes an event to 587 over five minutes, but the backlog grew from 32 to 43 |

Confirming needs a fold to be repeatable. So a filter's error may not change its output, a run states its horizon, and a merge drops only what had expired for its last run.
A mismatch costs only a second fold. With extremes and differing copies nearly every run is still written again, and each such step scans the log.
Nothing bounds the provisional runs: on saturated cores they pile up, and every look-up asks each one's filter. A starved check reached 1,500 before the recompute was made to publish four at a time.
