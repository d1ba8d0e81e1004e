# What the fixes to 0.4 cost on the request path

Several fixes add to each call: a stamp of its arrival, a look at the node's clock, a check for accepted losses, and a load of the client's current pool.

**Method.** `edd8ea7c` and `2e665be2` ran in turn, three times each, on a quiet machine of 32 cores: `cases --cards 1000000 --cases go+reads --duration 15s` of [the benchmark](../bench/README.md). A star marks a starved host.

| | p99 in ms | the reads' p99 | a node's CPU for an event, in µs |
| --- | --- | --- | --- |
| 0.4 | 1.78, 1.61, 1.42 | 0.96, 0.92, 0.82 | 17.9, 15.8, 15.3 |
| with the fixes | 1.73, 1.53, 2.24* | 0.99, 0.87, 1.25* | 16.6, 15.9, 16.8* |

Every answer was `ok` and right. The medians of the p99 and the CPU are 7% and 5% higher, and both lie inside 0.4's own range. So a cost of that size can't be ruled out or shown.

## Later fixes, young and aged

More came after that: a returning region's doubt in each reply, a look at the client's clock at each flush, and the workers' measure of their own speed.
`edd8ea7c` and `09ee5ebe` ran in turn as above, each run followed by `go+aged` on a fresh copy of a cluster that the same build had aged. Nine of the twelve runs were starved, and all six of the fixes'.

| | p99 in ms | cores that the host withheld | a node's CPU for an event, with its debts (`paid`), in µs |
| --- | --- | --- | --- |
| 0.4, young | 1.34, 1.74, 3.89* | 0.01, 0.03, 1.13 | 15.7, 16.7, 17.1 |
| with the fixes | 2.90\*, 2.51\*, 7.23\* | 0.27, 0.28, 2.56 | 17.1, 17.1, 17.1 |
| 0.4, aged | 3.94\*, 5.60\*, 1.94 | 0.33, 1.17, 0.03 | 22.7, 22.1, 20.0 |
| with the fixes | 3.89\*, 3.63\*, 18.43\* | 0.38, 0.49, 1.78 | 23.1, 21.3, 22.3 |

Every answer was `ok` and right. The p99 follows the withheld cores, so it shows nothing about the fixes. The medians of the CPU are 2% and 1% higher.

## The cluster's mark, and syncs side by side

Each write-ahead record then gained four bytes, each stored event a look at whether its client's clock is disputed, and each step of the disk's scheduler a look at the time.
`edd8ea7c` and `7bb42322` ran in turn as at first, six times each.

| | p99 in ms | a node's CPU for an event (`paid`), in µs |
| --- | --- | --- |
| 0.4 | 3.04\*, 1.50, 1.72, 1.70, 1.45, 1.78 | 18.7, 15.2, 16.3, 16.0, 14.1, 15.3 |
| with the fixes | 1.61, 2.53\*, 3.06\*, 11.39\*, 1.38, 1.40 | 15.4, 16.4, 16.9, 16.3, 14.4, 14.8 |

Every answer was `ok` and right. The calm runs show no cost, and the median of the CPU is 1% higher.

Three earlier pairs, with `9b749f5f`, met a host that withheld 2.6 to 8.5 cores. In one, with 7.6 withheld, only 91% of the fixes' answers were `ok`, and calls timed out.
0.4 kept 99.9% or more with 7.5 and 8.5 withheld. That run's caller was itself up to nine times as late as in those, so the stall may have been the host's alone.

## Smaller reads of HTTP/1.1

`http+1000` ran in turn on `edd8ea7c` and `ee725098`, and both collapsed on a starved host. 0.4 had 0%, 68% and 84% `ok`, with 7.6, 4.5 and 2.1 cores withheld. The fixes had 32%, 37% and 39%, with 4.6, 5.3 and 4.2.
The medians of `paid` were 28.8 and 29.4 µs.

Three more pairs, with `4c06f682`, met a host that grew calmer. Each was followed by `http+proxy+100@40000`, in which every answer was `ok`.

| | `ok` | p99 in ms | cores withheld | `paid` | through the proxy: p99, and `paid` |
| --- | --- | --- | --- | --- | --- |
| 0.4 | 0%, 49%, 100% | 3,424, 1,540, 39.7 | 8.1, 4.6, 0.7 | 44.9, 28.5, 26.4 | 125, 537, 23; 21.0, 20.0, 19.2 |
| with the fixes | 3%, 100%, 100% | 2,146, 287, 2.7 | 6.1, 2.9, 0.2 | 37.2, 26.2, 26.8 | 148, 175, 289; 21.4, 20.0, 18.8 |

Both builds' collapses follow the withheld cores, and the CPU shows no cost. Behind one proxy, that rate queues in both, so its p99 says little.

## Young and aged again

`edd8ea7c` and `a051f1a4` ran in turn, three times each, as in "Later fixes, young and aged". Eight of the twelve runs were starved, among them all three of the fixes' aged ones.

| | p99 in ms | cores withheld | a node's CPU for an event during the run, in µs | `paid` | loads for 100 events |
| --- | --- | --- | --- | --- | --- |
| 0.4, young | 1.38, 5.92\*, 2.59\* | 0.01, 0.89, 0.35 | 15.4, 17.7, 16.3 | 15.1, 19.3, 16.7 | 0, 0, 0 |
| with the fixes | 1.77, 6.43\*, 1.81 | 0.04, 1.32, 0.03 | 17.6, 16.0, 16.3 | 17.7, 17.4, 15.8 | 0, 0, 0 |
| 0.4, aged | 1.97, 10.11\*, 3.28\* | 0.03, 0.17, 0.29 | 25.4, 26.7, 26.2 | 20.9, 21.3, 21.1 | 8.9, 8.9, 8.9 |
| with the fixes | 1,003.52\*, 4.93\*, 3.98\* | 6.12, 1.12, 0.44 | 25.6, 27.7, 28.1 | 27.2, 22.3, 21.5 | 12.4, 12.3, 12.3 |

No answer was wrong. In the run with 6.12 cores withheld, 93.2% were `ok`, and in the others all were. 0.4 met no such host.

Young, the median of `paid` is 4% higher, inside 0.4's range. The fixes' two calm runs have a p99 about 0.4 ms above 0.4's only calm one, though 0.4's calm runs in the sections above reach 1.78.
The reads' p99 was 0.72, 3.66\* and 1.25\* in 0.4, and 1.00, 4.64\* and 1.10 with the fixes. So few calm runs neither show a cost nor rule one out.

Aged, **the fixes sought 38% more records on disk**, whatever the host withheld. Each build aged one cluster, so these runs don't tell whether the code or that cluster's state is the cause.
The median of `paid` is 6% higher, and all three lie above 0.4's range. But each met a more starved host than any of 0.4's aged runs, so neither that nor the p99 can be put down to the fixes.

**Not measured:** gRPC, calls that one node relays to another, each fix by itself, and the observers' small writes, which need more than three nodes.
