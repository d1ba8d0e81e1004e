# What the fixes to 0.6 cost

Several fixes touch the request path: stamps that travel with their age, the header of a balancer's retry, a table of timeouts for each token, the check of rounded integers, idle connections that make room, and erasures in rounds.
We timed them together, as b6dd5333 in turn with release 0.6, three times each, on a machine of 32 cores that ran nothing else. None was timed by itself.

    go run -C bench . cases --cases go,http+1000@100000 --duration 15s --cards 3000000

The state was young, and had no erasures. Every answer was `ok` and right. CPU is in microseconds for an event, and steal in cores.

| case | build | a node's CPU | the generator's CPU | p99 in ms | steal |
| --- | --- | --- | --- | --- | --- |
| one Go client, 169,000/s | 0.6 | 10.6, 9.8, 8.1 | 30.1, 31.1, 27.3 | 1.77, 1.69, 1.40 | 0.02, 0.01, 0.00 |
| | fixed | 10.7, 11.1, 10.0 | 31.8, 31.8, 31.5 | 2.50, 8.13, 1.77 | 0.15, 1.90, 0.01 |
| 1,000 HTTP callers, 104,000/s | 0.6 | 27.6, 27.8, 26.7 | 32.5, 33.9, 30.7 | 3.20, 3.29, 3.63 | 0.08, 0.23, 0.16 |
| | fixed | 28.0, 27.9, 27.6 | 35.8, 36.5, 35.9 | 3.44, 40.45, 4.45 | 0.24, 3.35, 0.45 |

The fixed build's medians are worse in every column. A node's CPU is 0.9 µs higher with the Go client, which is within the spread of 0.6's own runs, and 0.3 µs higher over HTTP.
The generator's is 1.7 and 3.4 µs higher, and outside that spread.

The host withheld more CPU from five of the fixed build's six runs than from their partners, so these p99s settle nothing. In the one run without steal, its p99 equals 0.6's worst.
They weren't timed again by themselves. [The work on speed](where-the-time-goes.md) starts from the fixed build.

## The fixes at the limits

Several of these touch the request path too: the seats that a caller can't reach, the charges for streams, refusals that trickle, the flags of long erasure lists, and a client's totals.
We timed them together, as 4e8afbba in turn with 97534be7, by the same command. That build lacks the later changes to carrying, which add a test to each tick and change the look-ups of retries.

| case | build | a node's CPU | the generator's CPU | p99 in ms | steal |
| --- | --- | --- | --- | --- | --- |
| one Go client, 169,000/s | before | 11.8, 9.2, 13.1 | 29.9, 27.1, 27.0 | 5.79, 1.48, 47.6 | 1.25, 0.01, 8.25 |
| | after | 10.2, 13.2, 13.0 | 28.3, 26.7, 27.0 | 1.61, 1,004, 22.5 | 0.02, 10.03, 7.38 |
| 1,000 HTTP callers, 104,000/s | before | 28.2, 27.3, 27.5 | 33.6, 27.1, 32.2 | 6.30, 1,004, 1,004 | 0.84, 5.29, 7.64 |
| | after | 25.3, 29.7, 25.0 | 28.9, 24.3, 33.6 | 1.32, 1,004, 172 | 0.02, 8.57, 5.52 |

No answer was wrong. The host withheld up to ten cores, and five of those runs had answers that weren't `ok`, so these figures settle little.
Each build had one calm run with the Go client. There a node's CPU was 1.0 µs higher after the fixes, and the p99 0.13 ms higher. The old build had no calm run over HTTP.

## The final build

We timed `1f72ef3a` in turn with release 0.6, three times each, as `deep+burst+lap+260s@165000`. Later commits leave the request path alone. Each was built with its own profile, and that of 0.7 is still 0.6's.
Both took their load from the new generator, so the pairs compare nodes and not clients. Every answer was `ok` and right.

| build | p50 | p99 | the worst second's p99 | a node's CPU, µs an event | bytes written for an event | the floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 1.81, 1.13, 1.28 | 12.9, 9.73, **11.5** | 95, 92, 225 | 17.7, 15.3, 16.4 | 753, 793, 770 | 1.42, 1.11, 1.37 | 1.09, 0.01, 0.04 |
| 0.7 | 0.85, 0.86, 0.97 | 5.18, 1.60, **1.86** | 18, 10, 7.9 | 15.3, 15.8, 17.3 | 433, 432, 426 | 1.60, 1.25, 1.41 | 0.01, 0.03, 0.06 |

The medians are in bold. One run of three misses 2 ms, and its floor was the slowest. A node's CPU is the same within the runs' spread.

[At the end of the work on speed](where-the-time-goes.md), the same case had p99s of 1.57, 1.44 and 5.79 on another machine. So the later fixes may have cost about 0.3 ms, but runs of one build differ by far more. None was timed by itself.
They do cost [large clusters that are short of CPU](past-capacity-on-many-machines.md#which-change), together with the work on speed.
