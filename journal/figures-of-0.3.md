# The figures of 0.2 and 0.3

These stood in the manual until 0.4 was [timed](timing-0.4.md).

## Method

- **Machine.** Virtual machines with 32 AMD EPYC vCPUs. Three nodes have six each, and share one virtual disk and loopback, with syncs on and default settings. The generator has 12 others.
  Another program touched the machine's memory first, since a virtual machine's first use of a page takes about 25 µs.
- **Traffic.** The [everyday mix](../docs/load.md#traffic) plus 3,811 attack events a second, through the Go client. It is an open loop, timed from when each request was due, after 2 s of warm-up.
- **Columns.** Times are in ms. An answer that isn't `ok` counts as taking the whole timeout, and "missed" is a percentile that falls on one.
  CPU and bytes are one node's for each offered event, while the load lasted. CPU includes the loop's polling, which fills one core at the peak.
- **Noise.** The hosts had other tenants. Steal is the seconds for which all vCPUs together waited for them. A cell with one figure is one run.

```sh
sync
velocity dev --cpus 0-5/6-11/12-17 &
taskset -c 18-29 velocity load --preload-cards 30000000
velocity recompute
taskset -c 18-29 velocity load --rate 165000 --duration 300s --warmup 2s --scenario attacks --preloaded-cards 30000000
velocity audit
```

The [benchmark](../bench/README.md) runs more cases, beside Redis and the floor. The journal has [the runs that led here](second-engine-speed.md),
and [0.1's figures](first-engine-performance.md).

## Release 0.3

At 168,800 events/s for 90 s with 30 million cards, in turn with 0.2. The memory wasn't touched first, so each build's first run, in brackets, also warmed the machine. Every answer was `ok`.

| build | p50 | p99 | p99.9 | CPU µs | steal |
| --- | --- | --- | --- | --- | --- |
| 0.3 | (0.90) 0.91, 0.88, 0.90 | (1.70) 1.75, 1.77, 1.72 | (2.67) 3.04, 3.55, 2.90 | (18.0) 18.0, 17.8, 18.1 | (1.1) 1.4, 1.1, 1.4 |
| 0.2 | (1.00) 0.84, 0.90, 0.92 | (4.83) 1.57, 1.72, 5.82 | (9.09) 2.56, 3.38, 12.9 | (19.8) 17.5, 18.0, 17.9 | (47) 1.2, 1.7, 2.8 |

In 0.2's worst run, no answer came for 21 ms. We don't know why. The three nodes share one disk, which [has stalled both releases](bugs/stall-of-41-ms.md).
Over [this and an earlier series](cost-of-the-fixes.md), 0.3's p99 is up to 0.2 ms higher.

## The peak

At 168,811 events/s for five minutes, with 30 million cards. Every answer was `ok`. The last two runs' builds merged more often, and the last also wrote its write-ahead log from a thread.

| p50 | p99 | p99.9 | CPU µs | bytes written | steal | the floor's p99, before and after | audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.93 | **1.85** | 3.73 | 20.4 | 587 | 5.3 | 1.27, 1.79 | 651 million buckets, no difference |
| 0.98 | 2.13 | 4.54 | 21.3 | 615 | 12.8 | 1.19, 1.13 | not run |
| 0.99 | 2.13 | 4.38 | 22.6 | 611 | 11.6 | 1.31, 1.21 | 673 million, no difference |

For 12 s with a million cards, in turn with 0.1. That is too short for a recompute or a merge.

| build | p50 | p99 | p99.9 | CPU µs | bytes written | steal |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 0.80, 0.83, 0.90 | 1.46, 1.72, 1.90 | 2.30, 3.15, 3.07 | 13.7, 14.1, 14.9 | 363, 343, 342 | 0.2, 0.4, 0.7 |
| 0.1 | 1.46, 1.56, 2.85 | 3.50, 3.49, 13.4 | 7.87, 5.89, 18.4 | 19.1, 19.7, 21.3 | 596, 593, 582 | 0.6, 0.8, 17.2 |

## Other loads

Single runs with 2 million cards. Every answer was `ok`, but in the last row.

| load | p50 | p99 | p99.9 | CPU µs | steal |
| --- | --- | --- | --- | --- | --- |
| the peak for 10 s, with a fifth of it reads: the reads | 0.43 | 1.09 | 2.02 | | 0.2 |
| one key at 50,000/s beside the peak, for 10 s: that key, and all requests | 0.86, 0.85 | 1.72, 1.70 | 3.65, 3.65 | | 0.1 |
| 504,000 events/s for a minute: 97.2% `ok` | 3.74 | missed | missed | 10.3 | 0.6 |

In that last run a second's p99 was 3 to 8 ms for 25 s, and then some requests were refused. With the backlog paid, an event cost 12.1 µs and 456 bytes.
A preload, which waits for no schedule, stores about 880,000 events/s for 30 million events.

## Targets

| target | reached |
| --- | --- |
| 165,000 events/s for five minutes at a p99 of 2 ms and a p99.9 of 4 | by 0.2 on a quiet host, with little to spare. 0.3 was inside both in two shorter runs of three |
| 500,000 events/s for a minute at 2 ms | no: six cores are too few |
| reads beside the peak at 0.6 ms | no: 1.09 ms |
| one key at 50,000/s beside the peak, at 2 ms | in a short run |
| 9 µs and 500 bytes an event at 500,000/s | the bytes, in a run too short for merges of merged runs. The CPU is a third over |
