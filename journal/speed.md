# Chasing the number

**Superseded** by [the second engine's speed](second-engine-speed.md).

Three nodes of six cores on one 32-vCPU virtual machine and its one disk. The floor's p99 there is 1.25 to 1.4 ms. Unless it says otherwise, each figure is one run of
3 to 10 s on an empty cluster, before any recompute, and such runs vary by a third or more. Current figures are in docs/performance.md, and the work inside the views is in
[counting-speed.md](counting-speed.md).

## The first run collapsed

At 50,000 events/s the first leaderless build served 17,000, and at 165,000 nothing. We suspected the pending lists. Counters of rows, forwards, pushes and fallbacks showed otherwise:

1. **The generator.** Checking every answer cost about 20 µs an event, in the goroutines that read replies. It managed 28,000 events/s. It now tracks about 10,000 a second and the hottest keys.
2. **Feedback.** Late replies meant late confirmations, so rows were logged whole and forwarded, and followers pushed rows that the leader already had. A node logged up to 2.4 rows an event instead of 1.6, most of them whole.

## What a key costs

Then a node spent 4 to 5 µs on a key, against a budget of 1.5, and the profile was flat. A pointer chase through 1 GiB took **344 ns a miss, or 198 ns with huge pages**, and the first touch of
1 GiB took 0.7 to 4.2 s. Even `Feature.Takes`, one shift, showed in the profile, because each replica had its own copy of the definitions.

| attempt | before | after | kept |
| --- | --- | --- | --- |
| Touch the heap beforehand (80,000/s, files in RAM) | 159 µs an event, 96% ok | 108 µs; 102 with huge pages | as tables off the heap |
| 6 shards instead of 36 | 102 µs | 75 µs | as 20, which still grows to 30 nodes |
| Entries of 2 KiB instead of 12, requests first at the lock, lanes taking turns by frame | p50 3.1 ms | p50 0.86 ms | yes |
| Keys worked out before the lock, shared definitions, a whole frame prefetched (165,000/s) | 83 µs, p99 7.1 ms (12 shards) | 63 µs, p99 2.8 ms (20 shards) | yes |
| Callers queue their calls, and whoever finds a frame due sends it | the generator managed 107,000/s without spinning | 165,000/s | yes |

The third row was the surprise. A mutex for each shard looks uncontended, but every frame touches most shards and some shard is always applying, so *every* frame waited out a 0.5 ms entry.

## Attempts that gained nothing

| attempt | p99 without | p99 with |
| --- | --- | --- |
| One shard-log write at a time on a node (50,000/s) | 8.4 ms | 7.7 ms |
| Shard logs in RAM, only the write-ahead log on disk (30,000/s) | 3.4 | 3.0 |
| Ordering every 15 ms, or every 120 ms, instead of 40 (50,000/s) | 4.3 to 8.4 | 8.2, and 4.7 |
| 12 scheduler threads on 6 cores | 4.3 to 8.4 | 5.3 |
| A scheduler slice of 100 µs | 2.50 | 2.53 |
| Frames every 350 µs instead of 150 (30,000/s, four set-ups) | 2.8 to 3.4 | 3.4 to 4.0 |
| No spinning at the locks (50,000/s, files in RAM) | 2.3 | 2.0 |

We expected the shard logs' syncs to set the tail, and they don't: the write-ahead log's sync has a p99 of 1.0 ms with or without them. A request waits for the rest of one sync and all of the next, as
the floor's does. On top of that come the frame's gathering (up to 0.2 ms), serving it (p99 0.6 to 1.0 ms) and several thread wake-ups, whose tail on these machines is 0.3 to 0.5 ms each.

One large effect was no part of the product. With the generator allowed on the core that takes the disk's interrupts, it ran up to 29 ms late at p99; without that core, 0.5 ms.

## Overload

| design | at 400,000 to 500,000 offered |
| --- | --- |
| Up to 8,192 calls in flight on each of 7 lanes, refusing after 250 ms of crowding | 90,000 to 141,000 served, and in one run no recovery afterwards |
| **A window for the whole caller; the rest wait there, and are shed after 0.5 s** | 132,000 to 152,000 served, and all ok in the next run |

Queues in the nodes' sockets keep every core on requests, which starves the logs, which lengthens every list. The first version of the window took a queue that filled now and then for
overload, and refused 1.4% of calls at a median of 2 ms.

## After the first round

With recomputes running, an event costs about 94 µs over three nodes at 100,000 events/s, and 165,000 is at saturation. About a third of that is the recompute and the colder reads after it.
The full benchmark was worse than these short runs led us to expect: with attacks and 30 million cards, refusals began near 135,000, and over a minute at 169,000 the rate served fell after 10 s.

- **Give each shard a core.** Any core serves any shard, so each visit drags dozens of cache lines across cores. A worker for each group of shards would keep them in its cache, at the cost of a hand-off for each frame. We chose
  locks to avoid that hand-off, before we knew what a miss costs, and didn't build the other.
- **Let the third replica only store.** Its snapshot is nearly always thrown away.
- **Drop log pages from the cache** once they are recomputed. Fresh pages made `pwrite` 9% of a node's CPU.
- Profile-guided builds weren't tried: the profile is misses, not instructions.

[latency.md](latency.md) has what came of these, and [applying.md](applying.md) of the log's pages.

## Earlier figures

These were in docs/performance.md, at `9d14471` and `16890db`. With 30 million cards, runs of 20 s had a p99 of 2.4 ms at 54,000 events/s and 3.0 at 104,000, and refusals began at 139,000.
A minute at 169,000 was 76% to 89% `ok` with 10,000 cards, and 53% on a starved host. A hot key of 50,000/s had a p99 of 79 ms, `strict` 98 and HTTP 6.8 at 54,000/s, and a node's death cost 90 ms in its worst second at 104,000/s.
TLS added 4% to 6% to the CPU, and hasn't been timed since.

We then ran `7d7fef8` and `432ddfe` in turn, three times each, for 12 s with 10,000 cards, so probably without a recompute:

| build | vCPU wait, s in about 37 | p99 at 104,000/s, ms | p99 at 169,000/s | CPU at 169,000/s, µs | memory, GB |
| --- | --- | --- | --- | --- | --- |
| `7d7fef8` | 36, 18, 1 | 111, 8.00, 2.45 | 89% `ok`, 134, 4.51 | 97, 78, 72 | 11 to 13 |
| `432ddfe` | 12, 1, 4 | 4.67, 2.54, 2.32 | 6.97, 3.39, 4.80 | 68, 64, 67 | 7.4 |

The older build met the busier host, so only its last run is a fair match. Against that, plain traffic costs about a tenth less CPU, and its p99 is not clearly better. The large gains were in hot keys, `strict`, faults and memory.
Short runs still mislead: at 169,000/s with 30 million cards, 12 s were all `ok` for 75 µs an event, and 60 s were 97.4% `ok` for 92.

Single runs of `432ddfe` to `27bf229` came next. A minute with 30 million cards had a p99 of 2.2 ms at 54,000/s and 3.4 at 104,000, and was 97.4% and 98.9% `ok` at 169,000. HTTP at 169,000/s was 92% `ok` on a busy host,
and the peak 77% `ok` on nodes of 1 GiB. Imports ran at 1.10 to 1.22 million events a second.

When a `death` of `2225ca8` was only 77% `ok` on a starved host, we suspected a regression, and ran it in turn with `432ddfe` on a quiet one. It was all `ok` twice, and `432ddfe` 99.5% and all.
A pause can cost either build far more than its usual 10 ms. We don't know why ten minutes have three times the p99 of one. Log files are first compressed after five, which no shorter run sees.

In turn with `2225ca8` at 8,811 events/s, on a host that kept the baseline's vCPUs waiting 6 to 13 s a run, the baseline was 35% `ok` once and had a p99 of 148 and 162 ms otherwise. `2225ca8` had 2.17, 2.93 and 2.29.
