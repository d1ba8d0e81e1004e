# Timing 0.4

**Problem.** The manual's figures came from single runs of about 10 s, on several builds. Those are [at the end](#the-first-comparison).
The final engine was timed again by [the manual's method](../docs/performance.md#method), in three series, each on a fresh machine. Every run is here.

Each series began with 10 s of spinning on all cores, and was to be given up if the host withheld much. None was. A star marks a starved run: the floor's p99 was over 1.5 ms, or steal over a tenth of a core.
Times are in ms, CPU is in µs for an event and includes polling, and steal is in cores. Percentiles are of writes. An answer that isn't `ok` counts as a whole second, so such percentiles say "missed".

## The consumer, backups and the standby

These are the benchmarks of `internal/ops/consume` and `internal/ops/history`, at `b9e6da0d`. They measure no floor. Every answer was `ok`, and their checks of counts and ages passed.

| | each run | steal |
| --- | --- | --- |
| `consume`, 12 million events, in events/s | 665,175; 665,004; 748,044 | 0.10, 0.03, 0.01 |
| a standby's greatest age over 25 s of the peak, with the backup in RAM, in s | 3.68, 4.07, 4.17 | 0.03, 0.03, 0.00 |
| the switch to it, in s | 2.82, 2.99, 2.81 | |
| its source's p99, on nodes of four cores with a generator on three | 3.94, 4.10, 3.23 | |
| p99 over 15 s while a backup follows, onto the nodes' disk | 2.72, 1.70, 1.56 | 0.09, 0.01, 0.00 |
| the same without a backup | 2.27, 1.48, 1.30 | |
| a backup of those unpacked events, in million events/s | 2.14, 2.52, 2.30 | |
| a backup of a log that is nine tenths packed, likewise | 6.79, 6.51, 7.09 | 0.00 |
| its first part; a tenth more; nothing new, in s | 0.65, 0.68, 0.62; 0.22, 0.21, 0.22; 0.04 | |

Following adds 0.2 to 0.45 ms. Its first run missed 2 ms with or without a backup, on a host just short of a star.

## Aged state

`609da924` aged one cluster, with its tombstones, in 250 s. Each run had a fresh copy, on nodes of 2 GiB. The runs of 180 s copied everything but the log's segments.
The others also linked the runs and id files, which spares a node the freeing of those that it replaces. No answer was wrong, nor any old key or id that was checked beside the load. No audit followed.

| case | s | p50 | p99 | p99.9 | worst second | longest call | gap | lateness | `ok` | node's CPU | generator's CPU | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `aged` | 180 | 1.01 | 2.43 | 5.6 | 12.2 | 15.3 | 13.1 | 0.09 | all | 32.8 | 27.6 | 1.21 | 0.02 |
| | | 0.91 | 1.91 | 5.2 | 11.1 | 19.2 | 16.4 | 0.08 | all | 32.0 | 25.9 | 1.16 | 0.01 |
| | | 0.95 | 1.99 | 5.5 | 7.7 | 14.7 | 11.6 | 0.09 | all | 32.2 | 26.4 | 1.20 | 0.01 |
| `aged+1000+kill` | 30 | 0.77 | 22.4 | 48.6 | 55.0 | 62.5 | 23.8 | 0.05 | all | | 32.2 | 1.20 | 0.00 |
| | | 0.73 | 10.2 | 32.4 | 38.1 | 46.2 | 10.4 | 0.04 | all | | 31.1 | 1.06 | 0.00 |
| | | 0.89 | 12.3 | 31.4 | 33.5 | 56.4 | 8.3 | 0.06 | all | | 36.5 | 1.49 | 0.01 |
| `burst+aged`, seven cores a node | 60 | 28.3 | missed | | | 66.5 | 864 | 0.14 | 64.2% | 19.2 | 12.8 | 1.12 | 0.01 |
| | | 29.4 | missed | | | 148 | 986 | 0.15 | 59.5% | 20.4 | 13.1 | 1.11 | 0.01 |
| | | 30.9 | missed | | | 154 | 286 | 0.26 | 62.3% | 20.2 | 13.8 | 1.28 | 0.04 |
| the peak after each of those | 60 | 0.97 | 7.01 | 18.6 | 24.4 | 29.4 | 11.9 | 0.09 | all | 37.3 | 24.1 | | 0.01 |
| | | 1.00 | 4.13 | 11.0 | 13.3 | 16.6 | 10.2 | 0.09 | all | 37.2 | 25.1 | | 0.01 |
| | | 1.01 | 2.72 | 19.6 | 25.7 | 32.9 | 10.8 | 0.10 | all | 36.8 | 25.2 | | 0.01 |
| `aged+away` | 40 | 0.89 | 3.62 | 19.2 | 26.1 | 34.6 | 26.5 | 0.09 | all | | 26.5 | 1.22 | 0.01 |
| `aged+pause` | 21 | 0.88 | 2.13 | 5.9 | 3.6 | 12.1 | 9.2 | 0.08 | all | | 26.0 | 1.41 | 0.01 |
| `aged+restarts` | 24 | 1.02 | 8.89 | 20.9 | 20.9 | 28.2 | 23.2 | 0.09 | all | | 26.4 | 1.27 | 0.01 |
| `aged+hot-key+kill` | 12 | 0.96 | 3.02 | 18.0 | 18.6 | 25.8 | 9.2 | 0.10 | all | | 23.0 | 1.25 | 0.01 |
| `aged+slow-disk`* | 12 | 1.10 | 5.05 | 7.7 | 7.6 | 12.2 | 5.6 | 0.49 | all | | 28.0 | 1.11 | 0.48 |
| `aged+cut`* | 12 | 3.21 | 20.9 | 34.6 | 35.1 | 50.8 | 22.2 | 2.29 | all | | 26.5 | 1.92 | 5.13 |
| `burst+aged+kill`* | 12 | 35.3 | missed | | | 93.6 | 15.6 | 25.0 | 60.7% | | 13.0 | 1.52 | 4.69 |
| `aged+faults`* | 61 | 4.74 | missed | | | 450 | 349 | 2.32 | 97.9% | | 28.2 | 1.68 | 4.39 |
| 165 features at 64,000/s, young | 30 | 0.96 | 2.48 | 4.6 | 5.1 | 8.7 | 3.7 | 0.96 | all | 41.5 | 47.4 | 1.31 | 0.06 |
| `aged`* | 10 | 1.21 | 3.92 | 5.6 | 4.6 | 11.5 | 3.8 | 0.29 | all | 26.7 | 28.8 | 1.45 | 0.62 |
| `aged+1000`* | 30 | 58.4 | missed | | | 308 | 49.6 | 11.1 | 68.3% | 38.6 | 46.9 | 1.83 | 4.75 |

Every answer that wasn't `ok` said `overloaded`.

- **Three minutes are now all `ok`, and on the edge of 2 ms.** The median second had 1.78, 1.58 and 1.64, and 71, 42 and 49 seconds were over 2. A lap was under way for 56% to 92% of each minute, and the recompute was at most 23 s behind.
- **Those runs hadn't settled.** Loads for 100 events were 19, 40 and about 61 by minute, in all three. A longer run would probably be slower.
- **CPU with the backlog paid, and without polling,** was 25.8 in the first long run. It was 20.7* over 10 s, at 9 loads for 100 events. The target is 13.
- **A thousand callers don't keep 2 ms when a node dies.** The second of the kill had only 3.0 to 4.9. The slow seconds were scattered over the next 20, while two nodes served all callers. Before the kill, the median second had 1.5 to 2.4, and the worst 5.8, 2.6 and 14. The cause wasn't sought.
- **The aged burst is an overload from its first second.** Nodes stored 323,000, 300,000 and 314,000 events/s, at 29 loads for 100 events. In two runs no answer was `ok` for most of a second.
- **The node that was away for 20 s** was ready 15 s after its start, against the target of 7. The worst second was 11 while it was dead, and 26 as it came back. In the rolling restart, nodes were ready 4.5, 5.3 and 6.1 s after they were told to stop.
- **Wrong guess: that spinning shows a starved host.** The host became starved after 28 minutes. Spinning then lost only 0.4 to 0.9 cores, so the series went on, and four real runs lost 4 to 5. They weren't repeated, for lack of time.

## Young and full state, beside the peers

This is `28229be3`, in three rounds with release 0.3 (`16eb646`), the first version (`4b96473`), Redis 8.8.0 and the floor. Today's benchmark drove all builds, and each used its own generator. No answer was wrong.
A round's first three cases of 0.4 shared a cluster, in the order below. The third round's audit compared 209 million buckets, and found no difference. `full` had 30 million cards, and the first version none.

| case | s | p50 | p99 | p99.9 | reads | worst second | longest call | gap | lateness | node's CPU | generator's CPU | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `go+reads` | 30 | 1.04 | 5.44* | 9.7 | 3.87 | 10.8 | 15.4 | 4.2 | 0.68 | 16.3 | 27.8 | 1.20 | 1.18 |
| | | 0.89 | 1.56 | 3.2 | 0.84 | 2.7 | 8.0 | 0.6 | 0.10 | 16.5 | 28.3 | 1.13 | 0.01 |
| | | 0.85 | 1.47 | 2.4 | 0.77 | 3.1 | 6.8 | 0.5 | 0.09 | 15.9 | 27.2 | 1.12 | 0.01 |
| the same with 0.3 | 30 | 1.05 | 4.51* | 8.0 | 3.10 | 8.0 | | 3.9 | 1.76 | 13.2 | | 1.18 | 0.86 |
| | | 0.91 | 1.81 | 3.1 | 1.25 | 2.4 | | 7.6 | 0.36 | 13.0 | | 1.02 | 0.02 |
| | | 0.86 | 1.64 | 2.4 | 1.14 | 2.5 | | 2.9 | 0.28 | 12.6 | | 1.12 | 0.01 |
| `go+1000` | 30 | 1.14 | 5.70* | 10.1 | | 10.3 | 17.3 | 8.5 | 0.06 | 32.1 | 38.0 | 1.68 | 0.59 |
| | | 0.80 | 2.08 | 5.9 | | 4.9 | 12.6 | 6.5 | 0.04 | 32.6 | 36.4 | 1.32 | 0.02 |
| | | 0.81 | 1.49* | 3.5 | | 3.3 | 11.1 | 3.0 | 0.04 | 32.5 | 34.7 | 1.50 | 0.01 |
| `http+1000` | 30 | 1.09 | 6.11* | 21.1 | | 23.2 | 31.5 | 20.1 | 0.09 | 32.5 | 28.3 | 1.33 | 0.36 |
| | | 0.89 | 3.84 | 29.1 | | 31.7 | 44.7 | 23.1 | 0.07 | 32.6 | 26.7 | 1.39 | 0.07 |
| | | 0.92 | 4.13* | 7.4 | | 6.9 | 16.9 | 6.3 | 0.08 | 32.6 | 27.5 | 1.32 | 0.12 |
| 0.3 over HTTP, 334 connections a node | 10 | 2.38 | 21.6* | 26.2 | | 25.3 | | 3.0 | 1.50 | 28.2 | | 1.12 | 0.24 |
| | | 1.74 | 23.6 | 29.2 | | 28.7 | | 2.2 | 1.35 | 27.3 | | 1.02 | 0.01 |
| the same, 95.6% `ok` | | 52.0 | missed* | | | | | 3.1 | 3.21 | 29.4 | | 1.12 | 1.87 |
| `full` | 180 | 1.01 | 3.20* | 7.5 | | 13.9 | 19.8 | 17.3 | 0.10 | 30.8 | 27.3 | 1.42 | 0.11 |
| | | 0.94 | 2.29 | 6.5 | | 8.8 | 18.0 | 14.4 | 0.08 | 29.1 | 26.5 | 1.48 | 0.01 |
| | | 1.00 | 3.06 | 7.7 | | 19.7 | 26.1 | 21.7 | 0.10 | 30.3 | 27.2 | 1.38 | 0.09 |
| `go+1000+tls+reads` | 12 | 1.08 | 2.99 | 4.9 | 1.42 | 4.2 | 14.2 | 0.5 | 0.04 | 25.6 | 38.5 | 1.17 | 0.05 |
| `http+1000+tls+reads` | 12 | 1.27 | 4.42 | 8.8 | 2.16 | 6.5 | 19.0 | 1.0 | 0.16 | 26.8 | 31.2 | 1.41 | 0.06 |
| `grpc-stream+1000` | 12 | 0.82 | 1.50 | 3.2 | | 2.2 | 5.2 | 3.7 | 0.06 | 32.0 | 22.7 | 1.21 | 0.01 |
| `grpc+1000` | 12 | 0.79 | 1.31* | 5.4 | | 4.5 | 16.0 | 1.1 | 0.07 | 30.7 | 23.7 | 1.63 | 0.00 |
| `go+1000+kill` | 12 | 0.82 | 2.14 | 4.0 | | 3.2 | 7.7 | 3.3 | 0.04 | | 37.5 | 1.09 | 0.05 |
| `go+1000+pause` | 12 | 0.83 | 2.61 | 5.2 | | 3.7 | 11.5 | 3.9 | 0.04 | | 35.4 | 1.45 | 0.06 |
| `http+100+at-peak@14000` | 12 | 0.83 | 1.47 | 1.9 | | 1.6 | 2.6 | 1.7 | 0.17 | | 71.4 | 1.13 | 0.03 |
| the same with `proxy` | 12 | 0.92 | 1.67* | 4.6 | | 4.7 | 6.3 | 4.0 | 0.20 | | 69.7 | 1.57 | 0.01 |

All other answers in that table were `ok`. The generator of 0.3 has no independent Go clients, so that case has no pair.

| at the peak | s | each run |
| --- | --- | --- |
| the first version, with reads | 10 | no `ok` answer in any. Its generator was a second late. The floor was 1.10, 1.18 and 1.24, and steal 0.36\*, 0.02 and 1.34\* |
| synced Redis, empty, without reads or attacks | 8 | 96,000, 97,000 and 86,000 events/s, at p99s of 5,991, 6,021 and 6,852. Steal wasn't noted |
| the floor | 8 | p99s of 1.12, 1.18 and 1.13 |

The first two are overloaded, so this says only that they can't serve the peak. [At lower rates](first-engine-performance.md#beside-redis-and-the-floor) they do answer.

- **One busy client gained about 0.2 ms on 0.3** in both calm pairs, and its reads 0.4. It lost the starved pair, and a node takes 3 µs more. The large gain is HTTP's.
- **HTTP misses 2 ms in runs of 30 s,** where some runs of 8 s had met it. Its median second had 2.3 even on the calm host. It always ran third, after 11 million events, and we didn't separate the two causes.
- **Full memory is now all `ok`, but misses 2 ms.** Loads for 100 events were 20, 38 and 49 by minute. The recompute was up to 47, 37 and 42 s behind in the last.

**Not timed,** since time ran out: the burst on young state, one node alone, overload, the proxy through faults, each way's highest rate, imports, backfills, erasures and an emptied node. Starred runs weren't repeated.

## The first comparison

`1d4964fc`, built with its profile, ran in turn with `1f0389dd`, three times, on one machine. Each had its own generator. Runs without faults lasted 8 to 22 s unless stated.
Every answer was `ok`, and none was wrong. Times are in ms and CPU in µs an event. Steal is in cores.

| case | build | p50 | p99 | p99.9 | the generator's lateness | node's CPU | generator's CPU | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `go+reads` | old | 0.77, 0.93, 0.88 | 1.40, 2.00, 1.83 | 2.5, 3.0, 2.9 | 0.27, 0.53, 0.51 | 12.2, 13.3, 13.0 | 28, 29, 29 | 1.79, 1.32, 1.31 | 0.01, 0.19, 0.07 |
| | new | 0.79, 0.80, 0.83 | 1.72, 1.85, 2.19 | 3.5, 3.7, 5.5 | 0.17, 0.17, 0.23 | 15.6, 15.9, 15.9 | 25, 25, 26 | 1.10, 1.17, 1.23 | 0.01, 0.01, 0.01 |
| `go+1000` | old | 1.09, 1.12, 2.30 | 16.5, 3.76, 7.71 | 29, 6.5, 13 | 1.15, 0.69, 2.00 | 27.7, 28.0, 28.2 | 47, 47, 47 | 1.28, 1.37, 1.51 | 0.05, 0.18, 1.56 |
| | new | 0.80, 0.85, 0.97 | 2.03, 2.35, 4.03 | 4.7, 6.1, 7.0 | 0.07, 0.09, 0.11 | 31.9, 30.8, 31.6 | 32, 36, 39 | 1.23, 1.43, 1.21 | 0.01, 0.04, 0.07 |
| `http+1000` | old | 1.07, 1.05, 1.79 | 3.42, 3.42, 9.66 | 9.0, 9.4, 14 | 0.61, 0.55, 1.42 | 28.1, 27.9, 28.8 | 44, 44, 46 | 1.24, 1.42, 1.41 | 0.02, 0.02, 0.43 |
| | new | 0.78, 0.82, 0.99 | 1.63, 1.57, 2.38 | 4.3, 2.7, 4.2 | 0.18, 0.19, 0.43 | 31.3, 31.5, 31.5 | 23, 24, 27 | 1.23, 1.51, 1.45 | 0.00, 0.00, 0.01 |
| `aged` | old | 0.87, 0.92, 1.00 | 1.90, 2.62, 5.73 | 6.3, 5.4, 12 | 0.27, 0.33, 0.54 | 23.5, 25.7, 26.0 | 32, 33, 33 | 1.13, 1.49, 1.51 | 0.02, 0.03, 0.12 |

**One busy client gained nothing, and probably lost.** Its p99.9 is worse in all three pairs, on calmer hosts, and a node takes 3 µs more, since workers now poll. We didn't find the cause of the tail.

**The new build has no aged runs.** To save time, both clusters were aged at once on the same cores. The old one was done within the limit of 430 s, and the new one wasn't, though an earlier build had taken 290 s alone.
So it may stand crowded cores worse. Its last aged run, at 4.7 ms, came before [the fix of the client's lanes](burst.md#the-client).

Single runs of the new build:

| case | p50 | p99 | p99.9 | worst second | longest call | lateness | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `burst`, 60 s, seven cores a node | 1.38 | 27.9 | 49 | 53 | 57 | 3.54 | 1.22 | 0.02 |
| the peak for the next 60 s | 1.11 | 9.41 | 15 | 17 | 23 | 0.25 | | 0.01 |
| `go+kill` | 0.87 | 1.66 | 2.5 | 1.8 | 6.0 | 0.24 | 1.47 | 0.01 |
| `go+1000+kill` | 0.80 | 2.56 | 6.4 | 4.9 | 14 | 0.07 | 1.11 | 0.00 |
| `go+1000+pause` | 1.05 | 13.5 | 36 | 35 | 56 | 0.12 | 1.37 | 0.10 |
| `go+restarts` | 0.88 | 2.88 | 6.9 | 6.8 | 14 | 0.20 | 1.29 | 0.01 |
| `grpc-stream+1000` | 0.94 | 2.94 | 30 | 28 | 51 | 0.30 | 1.31 | 0.02 |
| `go+1000+tls` | 1.23 | 7.46 | 21 | 17 | 46 | 0.14 | 1.14 | 0.11 |
| `http+1000+tls` | 1.32 | 6.05 | 8.0 | 7.2 | 11 | 1.01 | 1.24 | 0.04 |
| the wide feature file at 64,000/s | 0.86 | 4.51 | 8.0 | 7.5 | 9.4 | 0.67 | 1.46 | 0.00 |

The burst's median second had a p99 of about 8 ms, and none was under 2.9. Afterwards half of the seconds were near 2 ms, and 15 in a row had 7 to 17. We didn't look at what ran then.
The pause's worst second came after the node had resumed. The wide file had 1.25 and 1.41 ms before [the threads](own-cores.md) and the client's lanes changed, so that is a loss, and the fix of the lanes didn't undo it. [The cause was found later](tail.md).

Single runs of a build from 30 minutes before, whose client still had that bug:

| case | result |
| --- | --- |
| `burst+kill`, 12 s | a p99 of 9.0, and a worst second of 20 |
| `go+pause` | a worst second of 3.8 from the pause on |
| `go+away`, for 8 s | ready 6.7 s after its start, against the target of 4 |
| `go+1000+pause` | a worst second of 3.3, and a longest call of 11 |

## The second comparison

`88a08be4` (new) ran in turn with `0858792d` (old), each with its profile and its own generator, after 3 s of warm-up. No answer was wrong, and no audit followed.
The old build aged one cluster, which therefore has no tombstones, and each aged run got a fresh copy. A star marks a starved host.

| case | build | round | p50 | p99 | p99.9 | worst second | longest call | lateness | `ok` | node's CPU | generator's CPU | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `aged`, 10 s | old | 1* | 0.92 | 1.79 | 5.5 | 5.4 | 12.9 | 0.20 | all | 23.5 | 25.1 | 1.63 | 0.01 |
| | | 2 | 0.82 | 2.11 | 15.0 | 15.0 | 24.6 | 0.18 | all | 23.5 | 24.3 | 1.23 | 0.01 |
| | | 3 | 0.94 | 1.99 | 5.0 | 3.6 | 10.9 | 0.21 | all | 23.8 | 25.3 | 1.30 | 0.02 |
| | new | 1 | 0.88 | 1.77 | 4.5 | 3.1 | 7.3 | 0.11 | all | 24.0 | 26.8 | 1.20 | 0.01 |
| | | 2 | 0.85 | 1.43 | 2.4 | 1.6 | 5.2 | 0.09 | all | 23.7 | 26.2 | 1.28 | 0.01 |
| `go+reads`, 8 s | old | 1 | 0.75 | 1.51 | 3.9 | 1.9 | 14.6 | 0.19 | all | 16.3 | 25.1 | 1.17 | 0.01 |
| | | 2 | 0.76 | 1.66 | 5.2 | 3.3 | 9.8 | 0.18 | all | 15.3 | 24.8 | 1.08 | 0.01 |
| | | 3* | 4.48 | 14.5 | 21.0 | 18.2 | 23.0 | 6.01 | all | 13.6 | 23.1 | 3.43 | 6.14 |
| | new | 1 | 0.75 | 1.29 | 2.3 | 1.5 | 7.8 | 0.09 | all | 15.3 | 27.0 | 1.17 | 0.01 |
| | | 2 | 0.80 | 1.44 | 3.1 | 2.2 | 5.8 | 0.10 | all | 16.0 | 27.2 | 1.08 | 0.01 |
| `go+1000`, 8 s | old | 1 | 0.85 | 1.68 | 4.1 | 2.0 | 11.0 | 0.07 | all | 32.2 | 34.4 | 1.22 | 0.01 |
| | | 2 | 0.73 | 1.36 | 3.5 | 1.4 | 5.7 | 0.06 | all | 29.7 | 29.9 | 1.31 | 0.00 |
| | | 3* | 14.1 | 78.9 | 96.3 | 92.2 | 143 | 15.2 | all | 26.2 | 39.5 | 2.59 | 4.67 |
| | new | 1 | 0.76 | 1.38 | 4.0 | 3.5 | 7.7 | 0.05 | all | 31.1 | 32.5 | 1.17 | 0.00 |
| | | 2 | 0.83 | 1.70 | 2.7 | 2.1 | 4.7 | 0.05 | all | 31.0 | 35.2 | 1.24 | 0.02 |
| `http+1000`, 8 s | old | 1 | 0.83 | 3.04 | 10.4 | 6.3 | 38.9 | 0.31 | all | 31.7 | 23.5 | 1.30 | 0.00 |
| | | 2 | 0.78 | 2.64 | 12.9 | 11.3 | 38.5 | 0.20 | all | 31.7 | 22.5 | 1.33 | 0.00 |
| | | 3* | 1,286 | 1,507 | 1,548 | 1,548 | 1,583 | 11.6 | 3.2% | 696 | 23.1 | 2.21 | 5.72 |
| | new | 1 | 0.83 | 1.76 | 6.4 | 3.4 | 29.9 | 0.07 | all | 32.2 | 24.6 | 1.19 | 0.01 |
| | | 2 | 0.81 | 3.95 | 10.2 | 9.1 | 18.9 | 0.08 | all | 32.1 | 24.5 | 1.31 | 0.03 |
| `burst`, 60 s | old | 1 | 1.33 | 18.3 | 44.3 | 47.4 | 55.8 | 3.94 | all | 12.4 | 11.2 | 1.06 | 0.01 |
| | new | 1 | 1.34 | 1,004 | 1,004 | 1,004 | 648 | 3.62 | **97.1%** | 12.2 | 12.4 | 1.12 | 0.01 |
| `burst`, 12 s | old | 2 | 1.05 | 4.16 | 7.0 | 4.9 | 10.1 | 2.02 | all | 11.0 | 10.7 | 1.07 | 0.00 |
| | | 3* | 1.22 | 25.3 | 47.4 | 48.6 | 51.1 | 7.78 | all | 11.3 | 11.1 | 1.17 | 0.53 |
| | new | 2 | 1.17 | 3.60 | 9.0 | 8.0 | 15.1 | 1.86 | all | 11.2 | 12.8 | 1.08 | 0.02 |
| `aged+restarts`, 30 s | old | 1 | 0.94 | 4.70 | 13.2 | 16.2 | 22.2 | 0.27 | all | | 25.6 | 1.48 | 0.01 |
| | new | 1 | 0.85 | 3.94 | 9.2 | 9.9 | 17.9 | 0.09 | all | | 26.0 | 1.38 | 0.01 |

- **The long burst got worse.** The new build stored 489,000/s against 504,000. The host was calm, so steal doesn't explain this run, and probably not [the like one before](tail.md#the-last-runs). [The cause was found later](long-burst.md).
- **One busy client gained** in both pairs, on young and on aged state. Its reads' p99 went from 1.00, 1.14 and 12.0* to 0.73 and 0.80. The generator is also 0.1 ms less late, so part of the gain is its own.
- **A thousand callers show no gain** beyond the spread.
- **The rolling restart's [110 ms](faults-at-the-peak.md) didn't recur.** Nodes were ready 4.0, 4.4 and 5.0 s after they were told to stop, against 6.3, 10.6 and 13.8. The new build's longest gap was 14.9 ms, against the target of 10.
- Ten seconds flatter the aged state: nodes loaded only 9 records for 100 events. [Longer runs miss badly](aged-steady-state.md).

**What wasn't timed.** Building and aging took 468 s, so time ran out before the new build's third round. It therefore has no runs on the starved host, and the old build's third round compares with nothing.
Its `aged+1000` was cut off by that limit, while the host was still starved; the one second that it printed had a p99 of 46. TLS, gRPC, `go+1000+kill` and `aged+away` didn't run.

## A seventh core doesn't mend the aged kill

**Wrong guess:** that two survivors lack cores for 1,000 callers on aged state, since the loop and two front threads leave the workers only one of their own.
`28229be3` ran `aged-tenth+1000+kill` for 24 s, with six and seven cores a node in turn. All answers were `ok`, and none was wrong.

| cores | p50 | p99 | worst second | floor | steal |
| --- | --- | --- | --- | --- | --- |
| 6 | 0.99, 0.95, 0.95 | 17, 17, 20 | 35, 34, 40 | 1.23, 1.16, 1.12 | 0.03, 0.03, 0.04 |
| 7 | 1.07, 1.01, 1.33 | 30, 15, 14 | 246, 34, 24 | 1.22, 1.14, 1.18 | 0.02, 0.01, 0.15 |

So it takes only a tenth of the history. Young nodes, which have free memory, had a worst second of 3.2. The next suspect is how often a node of 2 GiB collects garbage, with no third replica to hide that.
