# Sustaining the peak

**Superseded** by [the second engine's speed](second-engine-speed.md).

**Problem.** With 30 million cards, 169,000 events/s was all `ok` for 12 s, and 97.4% to 98.9% over a minute.

All runs are of three six-core nodes on one virtual machine and one disk. Hosts differed by 15% in speed, and two starved ones gave no figures.

## What the timeline showed

We sampled each node's CPU, memory and lags and the disk's counters every second. Three things come with time:

| cause | evidence |
| --- | --- |
| Recomputes | A node used 3.3 cores at first, and 5.2 once they ran. They took 0.95, and serving grew from 1.7 to 2.5, with a second generation to search and colder keys |
| First touches of the virtual machine's memory | 0.5 of a core for about 20 s while the live views grew, and 0.3 in writes to the page cache. A second cluster on the same machine used 0.7 in the kernel, where the first used 1.0 to 1.4 |
| Stalls of the disk | For 1 to 10 s a write took 1 to 3 ms in place of 0.17, while cores idled. They came 35 to 38 s apart in two runs, and not at all in others |

**Wrong guesses:** garbage collection, compaction and eviction. None showed in the profiles.

## Attempts

Settings were switched every 3 to 5 s within a run, so that each met the same host and the same data. This is one run on a slow host, and one on a fast one, with the medians of 12 seconds each:

| | slow: p99, ms | refused/s | fast: p99, ms | cores a node | node's reply, ms |
| --- | --- | --- | --- | --- | --- |
| neither | 24.3 | 7,459 | 7.5 | 4.76 | 1.78 |
| **the slowest replica only stores** | 15.8 | 2,504 | 7.2 | 4.49 | 1.46 |
| **that, and batch jobs wait while three frames are served** | 12.9 | 305 | 6.6 | 4.37 | 1.22 |
| both, with two frames | | | 7.2 | 4.26 | 1.10 |
| both, and nine scheduler slots | | | 7.6 | 4.74 | 1.62 |
| both, and frames of at most 48 calls | 11.8 | 8 | | | |
| both, and a lock that spins longer and is never handed to a sleeper | 15.6 | 0 | | | |

Jobs that wait leave their work to other seconds, which flatters those rows. So whole builds then ran in turn for 60 s, with the memory touched beforehand:

| build | `ok` | p99, ms | CPU, µs an event |
| --- | --- | --- | --- |
| `f93ab6a` | 99.7%, all, 98.8% | 31, 13, missed | 76.8, 79.6, 78.4 |
| `91fc82e`, with both | all, 99.1%, 99.7% | 6.6, 70, 50 | 74.4, 73.0, 75.0 |

The CPU fell by 5%, which is outside the noise. The share of `ok` answers didn't clearly change: each loss was one burst of a few seconds, like the disk's stalls.
Both builds have a fix of the caller's queue, which had throttled itself once its window was full, and may account for more of the progress.

### The spare

The coordinator names the spare, since only it knows who is slowest, and the node decides, since only it knows whether it is short of CPU. Below 70% nothing changes.
It saves less than a third of the reading, because a replica that skipped a read resolves that copy at its next one.
A fixed spare for each shard would save more, but every call would then wait for all three nodes. It wasn't built.

### The disk

The stalls' period fits a host that writes back its own cache every 30 to 35 s, which we couldn't check. The three nodes write 260 MiB/s before any recompute, and 450 with them.
We tried slowing batch jobs while the write-ahead log's syncs took three times their usual time. In four stalls the disk then gave 190 to 270 MiB/s, as many answers were lost as before, and it wasn't kept.
Two runs of 135 s with it were 99.2% `ok`, and lost answers only in those stalls. A larger window in the caller wasn't tried.

## Not done

The ring of pending rows still doubles under the replica's lock at an election, which takes 0.8 to 11 ms.
