# The first engine: performance

**Superseded.** This was the manual's page for `b4ade62`. [Performance](../docs/performance.md) has the second engine's figures.

**Velocity misses its target of 165,000 events/s at a p99 of 2 ms.** Three nodes on 18 cores, holding 30 million cards, carried 54,000 events/s for a minute
at a p99 of 2.0 to 2.3 ms and 104,000 at 2.3 to 3.7 ms, in four runs, and 139,000 at 4.5 ms in one. At 169,000, 0.2% to 5.3% of the answers weren't `ok`.
No checked answer was wrong in any run, and every audit passed. Over [ten minutes](#ten-minutes), the p99 was 6.4 ms at 44,000. [Targets](#targets) lists each miss.

![p99 latency against load, beside Redis and the floor](images/latency-load.svg)

## Method

- **Machine.** Virtual machines with 32 AMD EPYC vCPUs. The three nodes have six cores each and share one virtual disk
  and loopback, with syncs on. The generator has 12 other cores. [Scaling](first-engine-scaling.md) has separate machines.
- **Traffic.** The [everyday mix](../docs/load.md) plus 3,811 attack events a second, through the Go client unless noted. It is an open loop, timed from
  when each request was due, after 2 to 5 s of warm-up. Answers are checked on a sample of keys.
- **Paths.** The stream runs throughout, and a recompute every 30 s. One is forced before each run, so **a run under 30 s may contain none**, and flatters.
- **Columns.** Times are in ms. An answer that isn't `ok` counts as taking the whole 1 s timeout, and "missed" is a percentile that falls on one. The plot draws those on its top edge.
  CPU is all servers' time for each `ok` event, so it is high at low rates.
- **Noise.** The host had other tenants. † marks a series in which the vCPUs waited for it for over 5 s a minute in total, which lengthens the tail.
  No run is left out. A cell with one figure is one run.
- **Builds.** Figures are of `2225ca8` unless another commit is named. `139b5a8` adds fixes to recovery and import, and a check of the cluster's id on each frame. Later changes touch only recovery.

The [benchmark](../bench/README.md) has the rest of the method. This repeats the runs of 60 s in the first table:

```sh
taskset -c 0-29 go run -C bench . ladder --server-cores 18 --rates 50000,100000,165000
```

## Latency against load

Runs of 60 s with 30 million cards and 6 million devices, the default memory bound and a free page cache. The nodes held 15 to 33 GB together.
[Sizing](first-engine-sizing.md#the-page-cache) has nodes of 1 GiB. A cell lists its runs in order, each from a cluster of its own.

| build | offered/s | p50 | p99 | p99.9 | `ok` | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| `139b5a8` | 53,811 | 1.14 | 2.27 | 4.61 | all | 121 |
| | 103,811 | 1.26 | 2.75 | 5.15 | all | 103 |
| | 168,811 | 9.73 | missed | missed | 94.7% | 84 |
| `2225ca8` | 13,811 | 0.98 | 2.06† | 3.18 | all | 250 |
| | 53,811 | 1.14, 1.10, 1.05 | 2.17†, 2.13†, 2.04 | 4.29, 3.46, 3.41 | all | 125, 117, 114 |
| | 103,811 | 1.42, 1.19, 1.22 | 3.66†, 2.27†, 2.42 | 6.78, 4.42, 5.47 | all | 109, 96, 98 |
| | 138,811 | 1.57 | 4.45 | 7.68 | all | 87 |
| | 168,811 | 5.25, 2.16 | missed†, 36.1† | missed | 98.1%, 99.8% | 87, 78 |
| | 223,811 | 11.1 | missed† | missed | 91.0%, or 204,000/s | 71 |

The third cluster of `2225ca8` filled the disk during its run at 168,811/s, so it has no figure there and wasn't audited.

## Beside Redis and the floor

The floor does only an event's network and disk work. Redis is 8.8.0, on the same 18 cores; of [its set-ups](../bench/README.md#redis), only `redis-synced`
keeps Velocity's promise. These are runs of 4 s on empty servers, made between those of `2225ca8` on the same machine. Each cell has the p99 of each run, and the median CPU in µs in brackets.

| offered/s | floor | `redis-synced` | `redis-async` | `redis-unreplicated` |
| --- | --- | --- | --- | --- |
| 10,000 | 1.03 (171) | 11.9 (498) | | |
| 50,000 | 1.07, 1.09, 1.01 (45) | 28.7, 28.3, 21.9 (163) | 1.52 (220) | 1.18 (116) |
| 100,000 | 1.11, 1.23, 1.13 (23) | 87.1, 70.8, 72.8 (128) | 2.14 (155) | 1.46 (86) |
| 165,000 | 1.17, 1.13, 1.11 (14) | 3,550 (167) | 969 (113) | 2.00 (71) |
| 225,000 | | | | 9.89 (65) |
| 300,000 | | | | 604 (62) |
| 500,000 | 1.24 (4.5) | | | |

## Against the baseline

In the `baseline` tag (`4b96473`), every answer waits for Raft. It and `139b5a8` ran in turn, three times each, at 8,811 events/s for 10 s on an empty cluster, each with its own generator.

| build | p50 | p99 | `ok` | CPU µs |
| --- | --- | --- | --- | --- |
| baseline | 627†, 25.0, 23.7 | missed†, 105, 79.9 | 68%, all, all | 1,552, 1,242, 1,271 |
| `139b5a8` | 0.99, 0.98, 0.99 | 1.88, 2.10, 1.95 | all | 342, 334, 333 |

The baseline's medians are 25 times the current p50, **54 times the p99**, and 3.8 times the CPU. [The journal](speed.md#earlier-figures) has a series on a busier host.

## A node dies

![Latency each second while a node is paused, killed and brought back empty](images/latency-death.svg)

At 168,811 events/s, with 1 million cards. `death` lasts 40 s and `network` 30 s. Every audit passed.

| run | `ok` | p50 | p99 | longest gap | worst one-second p99 in each phase |
| --- | --- | --- | --- | --- | --- |
| `death`, plotted | all | 1.88 | 6.85 | 8.4 | before 2.9, paused 11, resumed 12, killed 7.6, back with an empty disk 10, caught up 10 |
| `death` | all | 1.66 | 6.43 | 65.6 | 2.5, 67, 7.7, 4.4, 9.8, 11 |
| `death` † | 77.3% | 6.69 | missed | 4,241 | 12, missed, 42, 19, missed, missed |
| `network` † | all | 1.74 | 29.1 | 20.5 | before 16, cut off 8.9, reconnected 42, another killed 40, with 0.1% packet loss 8.8, without 8.8, restarted 44 |

The emptied node caught up in 8.8, 8.4 and 23 s. In the third run the vCPUs waited 48 s in 77, and answers failed from 11 s into the rebuild until the end.
This rate is close to saturation, so it leaves little room for a rebuild on a busy host.

## Ten minutes

`tail --peak 40000 --cards 1000000`, without an audit. Ten minutes at 165,000 events/s would need about 230 GB, and the disk had 79 free.

| offered/s | p50 | p99 | p99.9 | worst one-second p99 | longest gap | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| 43,811 | 1.09 | 6.43 | 19.3 | 100 | 72.6 | 147 |

**The p99 is three times that of a minute** at a similar rate. Some answers timed out, fewer than one in a million.

## Overload

A steady 103,811 events/s for 45 s, with 1 million cards. For the middle 15 s, a second generator brings it to 407,622, twice saturation. `priorities` also keeps a recompute running.
Every answer to the steady load was `ok`, and the excess came out of the second generator's. That generator was itself about 40 ms late at p99.

| run | `ok`/s in the burst | p50 and p99 of the other answers | steady load's worst one-second p99: before, during, from 2 s after | stream's and recompute's lag in the burst, s | memory, GB |
| --- | --- | --- | --- | --- | --- |
| `overload` † | 292,000 | 7.1, 237 | 5.9, 38, 12 | 1.6, 32 | 15 |
| `priorities` | 283,000 | 7.1, 238 | 3.4, 31, 6.4 | 0.6, 15 | 12 |

A burst is served faster than a lasting load, since the recompute waits. [Scaling](first-engine-scaling.md#overload) has lasting overload.

## Other kinds of request

With 1 million cards, for 8 s unless noted. A hot key takes 50,000 events/s of the total.

| run | offered/s | p50 | p99 | p99.9 | `ok` | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| Go client | 53,811 | 1.15, 1.16 | 2.37, 2.25 | 4.48, 3.58 | all | 93, 92 |
| | 103,811 | 1.24 | 2.29 | 2.96 | all | 65 |
| | 168,811 | 1.49 | 3.29 | 6.05 | all | 55 |
| a fifth are reads | 66,311 | 1.14 | 2.24 | 3.54 | all | 82 |
| | 210,061 | 1.67 | 4.08 | 11.0 | all | 54 |
| 20,000/s are reads of cold cards | 73,811 | 1.12 | 2.61 | 5.63 | all | 76 |
| | 188,811 | 1.62 | 4.61 | 7.52 | all | 59 |
| 25,000 fresh devices a second | 78,811 | 1.12 | 2.17 | 4.16 | all | 85 |
| strict | 53,811 | 1.59 | 2.90 | 3.92 | all | 124 |
| | 168,811 | 6.37 | 10.6 | 14.8 | all | 78 |
| HTTP | 53,811 | 1.39 | 2.91 | 5.25 | all | 200 |
| | 168,811 | 6.21 | 19.1 | 25.9 | all | 92 |
| HTTP, batches | 53,811 | 1.55 | 3.23 | 4.61 | all | 167 |
| | 168,811 | 3.63 | 9.21 | 13.7 | all | 80 |
| gRPC | 53,811 | 2.10 | 9.21 | 13.6 | all | 237 |
| | 168,811 | 135 | missed | missed | 86.9% | 102 |
| gRPC, streams | 53,811 | 1.90 | 5.18 | 8.57 | all | 192 |
| | 168,811 | 7.71 | 17.8 | 23.2 | all | 85 |
| nearly idle | 100 | 0.79 | 1.25 | 1.45 | all | 8,852 |
| hot card | 103,811 | 1.47 | 3.20 | 6.40 | all | 83 |
| hot account | 103,811 | 1.50 | 3.38 | 7.01 | all | 84 |
| hot IP | 103,811 | 1.44 | 3.52 | 5.60 | all | 82 |
| hot device | 103,811 | 1.37 | 2.77 | 4.22 | all | 83 |
| hot device, 60 s | 103,811 | 1.60 | 4.19 | 6.78 | all | 102 |
| hot device, its shard's leader killed | 103,811 | 1.33 | 3.66 | 7.81 | all | |
| one IP gains a million accounts in 60 s | 70,811 | 1.21 | 2.27 | 3.62 | all | 101 |
| the same rate without that IP, 60 s | 70,811 | 1.06 | 1.95 | 3.46 | all | 94 |

Reads had the p99 of the writes beside them, and a hot key that of other keys, to within 2%. In the run of 60 s, the hot key's was 7% higher.

## TLS

Runs of 8 s at 103,811 events/s with 1 million cards, without and with `--dev-arg=--tls` in turn. Every answer was `ok`.
The medians differ by 4% in p99 and 3% in CPU, which is less than the runs do.

| | p50 | p99 | CPU µs |
| --- | --- | --- | --- |
| plain | 1.29, 1.15, 1.27 | 2.62, 2.22, 2.67 | 69, 65, 70 |
| TLS and tokens | 1.24, 1.38, 1.41 | 2.38, 2.73, 2.94 | 69, 71, 73 |

## Targets

| target | reached | met |
| --- | --- | --- |
| 165,000 events/s for 60 s at a p99 of 2 ms, with 30 million cards | 94.7% to 99.8% `ok`, at 36 ms at best. The highest rate with all `ok` was 16% short, at 4.5 ms. No rate met 2 ms | no |
| no wrong answer then, and the audit passes | none wrong, and it passed | yes |
| the same with state five times the memory bound | 83% `ok`, at eight to ten times the bound | no |
| the same with a limited page cache | 10% `ok`. 14,000/s at 5.6 ms | no |
| 500,000 events/s at 2 ms, then 1,000,000 | not run, since it saturates near 200,000 | no |
| twice the rate of unreplicated Redis | about 0.6 times: 104,000 at 2.3 to 3.7 ms, against 165,000 at 2.0 | no |
| 26 µs of server CPU an event | 78 to 87 µs at 169,000/s, three times as much | no |
| through a node's death or cut-off at 165,000/s, every answer `ok` | with 1 million cards, all in three runs, with 0.1% packet loss too; 77% in a fourth, on a busy host | in part |
| through it, a worst second of 4 ms and no gap over 20 ms | in those three, worst seconds of 12 to 67 ms, and gaps of 8 to 66 | no |
| the same at 500,000/s | not run | no |
| one key takes 50,000/s, exactly, at 2 ms | exact, at 2.8 to 4.3 ms | no |
| other keys' p99 then rises by under a fifth | by 21% to 54%, from 2.29 ms at the same total rate | no |
| report the death of the hot key's leader | all `ok`; a worst second of 6.3 ms, and a gap of 7.7 ms | yes |
| at twice saturation, 80% of the peak is served, in bounded memory | over 170% of 165,000, in bursts of 15 s; 15 GB | yes |
| the rest is refused quickly and explicitly | half within 7 ms, but the p99 is 238 ms | in part |
| latency is normal 2 s after overload | worst seconds of 12 and 6.4 ms, twice those before | no |
| requests outrank the stream, which outranks the recompute | requests were served while the stream fell up to 1.6 s behind, and the recompute further. The stream then caught up first | yes |
| HTTP carries 165,000/s at 2 ms | 19 ms, or 9.2 in batches. 54,000/s at 2.9 ms | no |
| reads take 2 ms under peak writes, and on cold keys | 4.1 ms, and 4.5 on cold keys | no |
| time `strict` and an idle cluster | 2.9 ms at 54,000/s and 11 at 169,000; idle, 1.3 ms | yes |
| p99.9 within 4 ms at 165,000/s for 10 minutes | 19 ms, at only 44,000/s | no |
| one IP with a million accounts is exact and doesn't slow other keys | exact; the p99 of all requests was 16% higher than without it | in part |
| restart in under 10 s | 0.4 s, with 30 million cards | yes |
| [import](../docs/import-export.md) at 1 million events/s | 1.07 to 1.27 million in five runs and 0.74 in one, for 30 days of events with their recompute. 447,000 for the last day, and 188,000 beside live traffic (`139b5a8`) | in part |
| a cold key costs at most 4 bytes of RAM | [3.6](first-engine-sizing.md#what-a-key-and-an-event-cost), and more where records are long (`4d1645f`) | yes |
| a flood of fresh devices leaves memory flat | [427 of 512 MiB](first-engine-sizing.md#attacks) (`4d1645f`) | yes |
| recompute at 2 million rows/s a core; time grows no faster than the data | see [sizing](first-engine-sizing.md#targets-that-were-missed) | no |
