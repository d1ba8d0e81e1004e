# Timing 0.6

**Problem.** The target is a p99 of 2 ms for real callers, over three minutes, as the median of three runs. Earlier runs lasted seconds, and so left out the recompute, merges and collections.

**Result.** [The last engine](#the-last-engine) has the latest figures. On the first day, no target was met. Only three runs lasted three minutes, each of a different case, and their p99s were 2.25, 4.38 and 64 ms. None had 0.5 beside it. No answer was wrong in any run.

## Method

[The benchmark](../bench/README.md) ran on a virtual machine of 32 cores, with three nodes of six cores on one disk. The rate is 165,000 events/s and the state `deep`, unless a row says otherwise.
Runs of three minutes had 60 million cards. Most others had 10 million, which saves 45 s of set-up but also lowers the memory bound to 9 GB, and skipped the audit.
Release 0.5 took its load from the generator of `7043f835`, since its own lacks `deep`.

Times are in ms. CPU is a node's µs for an event, without polling. Steal is the cores that the host withheld, and a star marks a starved host. Semicolons divide runs.

## The first short runs

These lasted 8 s each, in turn, with TLS. The figures are p99s.

| case | 0.5 | `ebb0ce32` |
| --- | --- | --- |
| one Go client | 2.14; 1.80; 1.83 | 1.86; 1.66; 1.78 |
| 1,000 HTTPS callers | 7.39\*; 5.82\*; 2.93 | 2.58; 1.74; 2.73 |
| a kill | 17.0\*; 12.0; 6.21 | 2.13; 10.1\*; 189\* |
| seven threads, 330,000/s | 74 to 86% `ok` | all `ok`: 3.63\*; 2.54; 112\* |

CPU went from 12.4–13.1 to 11.7–12.7. Only the shared client was a clear gain.

Slow syncs had followed the writing of the deep state's 11 GB by about a minute, in five set-ups of six. The base now lies in `/dev/shm`, so **loads from the base don't touch the disk.**

## Three minutes

Every answer was `ok`, and the audits were clean. The first two runs had their metrics scraped every second, and the first was profiled, which may have lengthened their tails.

| build | case | p50 | p99 | median second's p99 | worst second's | seconds over 2 | CPU | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a56d02a7` | `http+1000+tls`\* | 1.58 | 63.7 | 6.46 | 188 | 180 | 30.4 | 0.23 |
| the same | `1000+tls+kill` | 0.95 | 4.38 | 3.26 | 15.0 | 157 | | 0.01 |
| `f0113e8d` | one Go client | 1.01 | 2.25 | 1.81 | 17.4 | 56 | 17.6 | 0.01 |

The last run's CPU was 15.6, 20.1 and 16.9 in its three minutes, and no second's p99 passed 2.3 in the first 30 s. So a short run on fewer keys, with 12 µs and 1.6 ms, flatters both figures. The recompute kept up, 18 s behind.

## What makes a second slow

- **No margin over HTTPS.** 30.4 µs is 5.1 cores of six, and the recompute had stopped: it was 175 s behind at the end. The loop and the fronts took three cores. With 2.4 cores of steal, a run of 90 s had 47% `ok`.
- **Collections.** In the run with a kill, the ten seconds that had one had a median p99 of 10.3, against 3.3 for all. Four of the six worst seconds had one. A node made about 110 MB of garbage a second.
- **Syncs, on a calm host.** In a timeline of `1000+tls` at `83a72074`, nearly every slow frame waited for a sync. In six of the seven worst tenths of a second, all three logs were slow at once, for 2 to 4 ms, mostly beside a job's step on the disk. The nodes share that disk.
- **The gap between flushes.** A frame waited 0.29 ms of its median 0.88 to be sent. [That gap is now shorter](full-frames.md).

**A wrong guess.** A timeline on a starved host blamed counting for 34% of rows and syncs for 19%, and showed workers displaced by other threads. I took that for the cause on calm hosts too. There, counting had a p99 of 0.54.

## Other cases

These are single runs of `83a72074`. The two rows with gRPC and seven threads were profiled.

| case | s | `ok`, % | p99 | CPU | steal |
| --- | --- | --- | --- | --- | --- |
| `1000+tls`, with a timeline | 45 | 100 | 2.03 | 25.6 | 0.02 |
| `grpc+1000+tls` | 45 | 100 | 2.54 | 27.1 | 0.02 |
| `http+1000+tls` | 60 | 100 | 3.44 | 28.0 | 0.03 |
| `1000+tls+kill` | 60 | 100 | 4.61; its worst second, 31, came before the kill | | 0.08 |
| `7-threads@330000` | 60 | 97.8 | about 2.7 for 30 s, and then refusals | 14.0 | 0.03 |
| `burst`\*, on seven cores | 45 | 67.1 | | 14.3 | 0.83 |
| `outcomes`\* | 45 | 100 | 5.31 | 12.2 a request | 0.75 |

At 330,000/s the nodes loaded 3.5 records for 100 events, so the small memory bound may have caused the refusals.

## Each change by itself

| change | case | before | after |
| --- | --- | --- | --- |
| Groups by window, `e78cda30` | one Go client, 20 s | CPU 12.4, p99 1.95 | 12.0, 1.62 |
| [Recomputing in turn](recomputing-in-turn.md), an early build | one Go client, 75 s; CPU from idle to idle | 17.6, p99 1.77 | 18.6\*, 5.79\* |
| The same, `3cf165a8` | 60 s | 17.0, p99 1.74 | 15.0, 1.59 |
| [Two counters of three](two-of-three.md), an early build | 330,000/s, 21 s | CPU 12.0, p99 2.62 | 10.8, 3.10; 10.8, 2.80 |
| The same | `1000+tls+kill`, 21 s | p99 2.11 | 37.9; 117, with 94 refusals |
| The same, finished | 24 s | | 14.6 |
| Hedges before the deadline, `4c9c2b44` | a stuttering node and 10 ms; young, 15 s | 93.9%\* `ok`, with steal 0.89 | 99.1%\*, with 0.24 |
| The same | a pause; a kill | p99 21.3\*; 6.59\* | 3.23; 8.70 |
| [Gateways that follow the load](full-frames.md) | nine nodes, 15,000/s, 6 s | 5.8 frames an event, p99 1.88; 1.87 | 3.2, 1.60; 3.4, 1.57 |
| The same | 60,000/s | 2.7 frames, p99 2.34; 2.59 | 1.4, 2.19; 1.3, 2.32 |
| A gap of 200 µs in place of 300 | `1000+tls`, 30 s | p99 5.21\*; 3.09; 3.73 | 3.34; 3.12; 2.05 |

One more pair of runs before two counters of three had 7 and 12 cores of steal, and 13% and 49% `ok`. A burst of 20 s on six cores, before the turns, had 76.7% `ok`.

## A timeout of 4 ms at the peak

The case is `1000+tls`, for 20 s with a timeout of 4 ms, and then for 20 s with 1 s, always in that order. The middle two builds ran in turn, and so did the other two.

| build | 4 ms: `ok`, % | refused, thousands | steal | 1 s: p99 | CPU | steal |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 96.5\*; 99.1 | 3; 0 | 0.13; 0.05 | 15.7\*; 6.27\* | 27.6; 26.8 | 0.14; 0.16 |
| `83a72074`, with the new hedges | 93.0\*; 94.6\*; 95.4\* | 9; 0; 1 | 0.12; 0.19; 0.19 | 3.49\*; 3.60\*; 2.54 | 25.9; 25.3; 25.2 | 0.10; 0.10; 0.01 |
| `387ab19b`, with admission by deadline | 95.3\*; 98.0; 94.0\* | 23; 4; 34 | 0.16; 0.06; 0.13 | 4.86\*; 3.90\*; 1.82 | 26.5; 26.5; 26.3 | 0.21; 0.10; 0.01 |
| `f0113e8d` | 95.9\* | 20 | 0.12 | 3.94 | 27.5 | 0.07 |

**With 4 ms, 0.6 is no better than 0.5, and perhaps a point worse** at like steal. It refuses more calls, and more answers come late: 19,000 to 38,000, against under 2,000. The cause wasn't found.

## Overload

One pair of 8 s runs, with TLS, before and after admission by deadline. The generator's own lateness had a p99 of 4 to 61 ms in the overloads, so they partly measure the generator.

| case | `ok`, %, before | after |
| --- | --- | --- |
| `1000+4ms` at the peak | 86.7\*, with 309 refusals | 83.4\*, with 55,662 |
| `1000+10ms@500000` | 0.3 | 2.5, or 0.5 without the client's own refusals |
| `http+1000+4ms@400000` | 0 | 0 |
| `burst+10ms+stuffing` | 11.7 | 15.2\*: payments 16.6, logins 15.1 |
| `burst+4ms@1000000` | 2.9 | 5.7\* |

## Runs that a starved host spoiled

These lasted 12 to 15 s, and decide nothing. Each figure is the percentage `ok`, with the steal in brackets. So the gap of 120 µs, any gap over HTTPS, and the cheaper fronts have no timing of their own.

| build | `1000+tls` | `http+1000+tls` | `grpc+1000+tls` |
| --- | --- | --- | --- |
| a gap of 300 µs | 99.3 (1.3); 99.0 (2.2) | 100 (1.0); 48.8 (2.6) | |
| 200 µs | 66.2 (5.8); 39.0 (6.9) | 95.2 (2.2); 0 (6.0) | |
| 120 µs | 53.6 (6.1); 100 (0.4) | 46.8 (7.0); 100 (0.7) | |
| before the cheaper fronts | | 7.2 (5.5) | 100 (1.6) |
| after | | 26.5 (4.6) | 99.9 (2.3) |

The starved timeline above also had a kill, with 99.9% `ok` and a p99 of 46, at 0.31 cores of steal.

## The second day

The method is the same. These runs had 10 million cards and a memory bound of 20 GiB, unless a row says 60M or young, and skipped the audit. No answer was wrong.
"Two" means that two replicas of three count each key, which is now the default, and "PGO" a build with `release.pgo`. "Second" is the median second's p99, and "late" the p99 of the generator's own lateness.

### At the peak

Every answer was `ok`. Each row is a single run, so a difference between two rows may be the host's.

| build | case | s | p99 | second | CPU | late | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0016944f`, 60M, profiled | `http+1000+tls` | 75 | 15.0 | 4.13 | 29.9 | 0.15 | 0.06 |
| the same | `1000+tls` | 75 | 4.83 | 3.95 | 28.5 | 0.05 | 0.10 |
| the same | `grpc+1000+tls` | 30 | 2.04 | 1.78 | 28.6 | 0.13 | 0.00 |
| `c19855ee`, with a timeline | `1000+tls`\* | 75 | 14.7 | 4.58 | 28.6 | 1.05 | 0.19 |
| the same | `1000+tls+kill` | 36 | 2.64 | 2.16 | | 0.27 | 0.02 |
| the same, two | `1000+tls+kill` | 36 | 2.30 | 2.03 | | 0.26 | 0.02 |
| `3327b932`, PGO, two | `http+1000+tls` | 60 | 1.86 | 1.74 | 26.0 | 0.12 | 0.01 |
| `a816063e`, PGO, with a trace of the disk | `1000+tls` | 60 | 5.76 | 3.77 | 26.3 | 0.71 | 0.10 |
| `72309bf0`, 60M | one Go client\* | 60 | 5.63 | 4.78 | 20.2 | 0.57 | 1.13 |
| `7dee5bbf`, 60M | one Go client | 60 | 2.29 | 1.98 | 15.1 | 0.10 | 0.05 |
| `b20ad53f`, PGO, two, 60M | `4-threads` | 50 | 1.84 | 1.80 | 11.0 | 0.28 | 0.01 |
| `b20ad53f`, PGO | `outcomes` | 30 | 2.88 | 2.53 | 10.2 a request | 0.13 | 0.09 |
| the same | `outcomes-same-id`\* | 30 | 8.89 | 6.88 | 14.7 a request | 0.53 | 0.61 |
| `3327b932`, PGO, young | `quota+http+1000`, throttled 605 times | 20 | 30.3 | 16.1 | 23.6 | 0.09 | 0.02 |

While three replicas counted each key, a node had no core to spare for 1,000 callers. The first two runs grew slower as they went, and their recompute was 57 and 50 s behind after a minute.

### Other rates

| build | case | s | `ok`, % | p99 | second | CPU | late | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a816063e`, PGO | `http+200+proxy@40000` | 60 | 100 | 1.06 | 1.03 | 21.1 | 0.04 | 0.00 |
| `c19855ee`, 60M, profiled | `burst@330000`\* | 100 | 94.2 | | | 16.5 | 2.48 | 0.33 |
| `3327b932`, PGO, two | `burst@330000` | 60 | 100 | 8.83 | 3.06 | 11.5 | 0.23 | 0.03 |
| `a816063e`, PGO, two, 60M, profiled | `burst@330000` | 90 | 100 | 14.5 | 2.33 | 11.3 | 0.15 | 0.01 |
| `b20ad53f`, PGO, two, 60M | `7-threads@330000`\* | 50 | 100 | 5.47 | 4.09 | 11.3 | 0.95 | 0.39 |
| the same | `burst`\*, at 500,000/s | 50 | 98.6 | | 10.8 | 10.1 | 66 | 0.21 |

**A wrong guess.** The first day blamed the refusals at 330,000/s on a small memory bound. With the full bound and no loads they still began after 33 s. No run with two counters of three had any at that rate.

### A node returns

| build | case | ready after | p99 | worst second after the return | late | steal |
| --- | --- | --- | --- | --- | --- | --- |
| `c19855ee` | `away`, for 25 s | 34 s, when the load had ended | 2.05 | 6.9 | 0.09 | 0.01 |
| `b20ad53f`, PGO | the same\* | 18 s, under load | 3.26 | 5.8 | 0.12 | 0.24 |
| `0b0056da`, PGO, young | `death` at 40,000/s, with an empty disk | 5.2 s | 1.55 | 2.8 | 0.10 | not noted |

### Short timeouts

The first row lasted 30 s at `0016944f`, on 60M. The others lasted 12 s at `0b0056da` with PGO, which has the first [rations](rations.md).

| case | `ok`, % | `ok` a second, thousands | late | steal | the rest |
| --- | --- | --- | --- | --- | --- |
| `1000+tls+4ms`, before | 95.5 | 161 | 0.05 | 0.07 | mostly timed out |
| `1000+tls+4ms` | 99.3 | 168 | 0.50 | 0.04 | mostly timed out |
| `1000+tls+10ms+stutter` | 99.96 | 169 | 0.23 | 0.01 | mostly timed out |
| `burst+10ms@165000` | 99.86 | 169 | 0.13 | 0.01 | timed out, or refused |
| `http+1000+tls+10ms@330000` | 66.5 | about 220 | 5.47 | 0.00 | late or unanswered, and none refused |
| `burst+10ms@800000` | 44.2 | about 355 | 9.86 | 0.02 | mostly refused; once no `ok` for 641 ms |
| `burst+10ms+stuffing@165000`\* | 32.2, of logins and payments alike | about 250 | 11.6 | 0.02 | mostly never sent |

The generator was itself overloaded in the last three, and the last says nothing about the nodes.

### The release's profile

These runs of `http+1000+tls` at `b20ad53f` lasted 20 s each, in turn. Each figure is the CPU, with the steal in brackets. CPU follows the steal, and **no gain shows,** though so few runs can hide 1 µs. So the benchmark still builds without a profile.

| build | CPU | p99 |
| --- | --- | --- |
| no profile | 25.5 (0.07); 27.5 (0.83); 26.0 (0.11) | 2.85; 18.1; 3.47 |
| `release.pgo` | 26.9 (0.82); 26.7 (0.35) | 8.77; 5.98 |
| a profile of the first of these runs | 25.8 (0.08); 26.6 (0.43) | 3.01; 5.44 |

### Runs that mixed variants

These trial builds switched between variants several times a second, so a whole run's figures describe no design. The entries that are linked compare the variants.

| trial | case | s | p99 | `ok`, % | steal |
| --- | --- | --- | --- | --- | --- |
| [hedges and refusals](rations.md) | `1000+tls+4ms` | 40; 40; 30 | 5.86; 4.19; 4.01 | 87.9; 92.2; 98.8 | 0.29; 0.33; 0.09 |
| the same | `1000+tls+10ms@330000`, which fills the generator | 10 | 26.6 | 38.1 | 0.01 |
| [the way in](the-way-in-at-its-floor.md) | `http+1000+tls` | 60; 75; 60 | 15.6; 2.86; 2.78 | 100 | 0.42; 0.02; 0.07 |
| [a quota](cpu-quota.md) | `quota+http+1000`, at the peak; at 140,000/s | 20; 25 | 12.9; 4.38 | 100 | 0.02; 0.04 |
| [workers](displaced-workers.md) | `1000+tls` | 90 | 3.42 | 100 | 0.01 |
| the same | `1000+tls+kill`; twice more with two | 150; 110; 170 | 7.62; 4.61; 4.61 | 100; 99.96; 100 | 0.05; 0.01; 0.06 |

In the last run, each of the three worst seconds, of 74 to 128 ms, was [a collection](rare-collections.md) on a survivor. [The doors](doors.md) had runs of their own.

### Spoiled by the host

| build | case | `ok`, % | steal |
| --- | --- | --- | --- |
| `c19855ee`'s forerunner, with a timeline | `1000+tls`; `1000+tls+kill` | 2.8; 99.2 | 16.9; 2.0 |
| `27cd7d04` | `burst@330000` on 60M; `away`; `http+1000+tls` | 77.4; 99.9; 63.1 | 7.6; 2.9; 5.6 |
| `1877b9a5`, PGO | `http+1000+tls` | 98.5 | 1.2 |

Four more runs were stopped when the steal passed two cores. Two of them were meant to last three minutes, at `63716e22`: `http+1000+tls` and one Go client.

### Not timed on those two days

Scarce memory, a paused node, one node with 300 million cards, five minutes of overload, and the most that each way in takes at 2 ms.

### Three minutes on the second day's last engine

These are runs of `ded1381c` with `release.pgo`, default settings and 60 million cards. No answer was wrong, and the audits were clean. None had 0.5 beside it.

| case | `ok`, % | p99 | median second's p99 | CPU | steal | the generator's lateness | the first day's p99 and CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one Go client | 100 | 6.72 | 1.71 | 12.6 | 0.01 | 0.09 | 2.25; 17.6 |
| `http+1000+tls`\* | 100 | 6.69 | 4.40 | 26.7 | 0.20 | 0.20 | 63.7\*; 30.4 |
| `1000+tls+kill`\*, after that on the same cluster | 99.96 | 11.65 | 4.61 | | 0.02 | 1.84 | 4.38 |

**An event costs less, but two of the three p99s are worse than on the first day.** With one client, seconds 106 to 109 had 15 to 94 ms, which is about when the first collections are due.
With a node dead, the worst second had 145 ms, and 11,261 calls were refused. Those moments were 11 s apart, like the survivors' two collections, whose marking took 108 and 128 ms.
So collections are now rarer and several times longer, and giving them both of the jobs' cores didn't cure that. The larger heap and [the workers' cores](displaced-workers.md) are the suspects, and neither was timed alone.

A second round ran on a calm host. All answers were `ok` and none was wrong. Only the first run was audited.

| case | p99 | median second's p99 | worst second's | CPU | steal | the generator's lateness |
| --- | --- | --- | --- | --- | --- | --- |
| one Go client | 6.72 | 1.81 | 210 | 13.0 | 0.06 | 0.10 |
| `http+1000+tls` | 2.48 | 1.82 | 13 | 24.7 | 0.00 | 0.11 |
| `1000+tls+kill` | 5.50 | 3.09 | 49 | | 0.02 | 1.05 |

One client stalled after second 100 again, but that stall doesn't seem to coincide with a node's collection. So its cause is unknown, and blaming the collections for it was a guess.
The next section follows that up.

## What stalls a long run

**The host's disk has a slow spell every 35 s, and it sets the p99 of a long run.** Collections were the wrong guess.

One Go client sent the peak for three minutes, with a timeline, a trace of every process's collections, and the kernel's counters on one clock.

| build, on 60 million cards | p99 | median second's p99 | the worst seconds, and their p99s | CPU | steal |
| --- | --- | --- | --- | --- | --- |
| `cbdcaf71` | stopped at second 95 | | | | over 2 |
| the same with `--no-leave-keys`\* | 7.36 | 3.76 | 125 to 129: up to 35; 159 to 163: up to 34 | 16.4 | 0.58 |
| `57d8232d` | 2.75 | 1.64 | 60: 8; 94: 6; 129 and 130: 18; 160 to 163: 10 | 12.7 | 0.02 |
| the same on 10 million, for 140 s\*, 99.82% `ok` | 5.79 | 1.69 | slow logs in 26 to 29, 66 to 69, 105 to 108 and 121 to 124 | 13.0 | 0.31 |

In nearly every slow tenth of a second, the three nodes' logs were slow at the same instant. The nodes' collections marked for 23 to 33 ms, and fell in none of the worst seconds.
The guest had under 20 MB of dirty pages then, no major faults and no compaction. On the calm host, 1.33% of rows were slow for a sync, and 0.4% for anything else.

So I ran a small script with no Velocity at all. It wrote new files directly, and beside them overwrote 8 KiB with a sync, for 110 s.

| new files | the syncs' p50, p99 and p99.9 | spells |
| --- | --- | --- |
| 150 MB/s | 0.17, 0.44, 3.77 | no sync took 8 ms |
| 300 MB/s, which is what three nodes write at the peak | 0.47, 4.47, 6.12 | seconds 21 to 26, 54 to 60 and 89 to 95. Most of that time went to syncs of 4 to 6 ms, and the longest took 35 |

A recycled file and fresh blocks fared alike, and nothing was freed. The period fits a host that writes back its page cache after 30 s, but the guest can't see that.
Nodes with a disk each would write a third as much to it. **The stalls of 94 to 210 ms didn't come again, so this explanation of them is likely and not proven.**

**The generator had a stall of its own.** Go collects every two minutes unless `GOGC` is off, which took up to 220 ms near second 117. Since `57d8232d` the generator turns it off. Earlier runs of over two minutes may include it.

### Trials before the last engine

These are single runs on 10 million cards, with no audit. No answer was wrong.

| build | case | s | `ok`, % | p99 | median second's | worst second's | late | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `d8a4c88b` | four Go clients | 140 | 100 | 1.88 | 1.71 | 15.5 | 0.12 | 0.01 |
| jobs that rest after a slow write, which wasn't kept | one Go client | 180 | 100 | 1.88 | 1.73 | 5.8 | 0.09 | 0.02 |
| `57d8232d` | `burst+10ms@800000`\* | 25 | 45.3, most of the rest never sent | 17.8 | 16.1 | 20.0 | 9.98 | 0.10 |
| shortly before `4b410e62` | `http+1000+tls@100000` | 20 | 100 | 1.61 | 1.42 | 3.7 | 0.07 | 0.01 |
| the same | `http+1000+tls@135000` | 20 | 100 | 1.90 | 1.75 | 4.8 | 0.10 | 0.01 |
| the same | `grpc+1000+tls` | 20 | 100 | 2.99 | 2.17 | 23.7 | 0.19 | 0.01 |
| the same | `1000+tls+pause`\* | 20 | 100 | 92.2 | 8.34 | 257 | 79.4 | 0.17 |

Eight more runs mixed variants of the Go client, of the generator or of [collections](rare-collections.md), so their whole figures describe no design. Two of those were stopped at over two cores of steal, and four more were starred.

## The last engine

Here 0.6 is `119a03a1` and 0.5 is `8fb9d9d5`. Both were built with their `release.pgo` and ran with default settings on 60 million cards. Both took their load from 0.6's generator, so **the pairs compare nodes, and not clients.**
The word `burst` means four busy Go clients. Rates include 3,811 attacks a second. No answer was wrong. The release has later fixes, which weren't timed.

### Three minutes

**1,000 HTTPS callers kept 2 ms at 124,000 events/s,** in three runs of three. No higher rate was tried for so long. **Four Go clients were on the edge at 139,000,** in two runs, and missed it at the peak.
Time ran out, so 0.5 has one run for each row, in place of three.

The rows are in the order in which they ran, the first five on one host and the others on another. Where two like rows follow each other, the second ran on the first's cluster. All others had a fresh one, and none was audited.

| build | case | thousands a second | `ok`, % | p50 | p99 | p99.9 | median second | worst second | longest call | CPU | late | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | `burst` | 169 | 100 | 1.05 | 2.42 | 7.0 | 1.92 | 30.7 | 42 | 15.2 | 0.14 | 1.11 | 0.03 |
| 0.5 | `burst` | 169 | 100 | 1.10 | 5.82 | 35.8 | 2.17 | 86.5 | 97 | 20.5 | 0.14 | 1.06 | 0.03 |
| 0.6 | `http+1000+tls` | 124 | 100 | 0.84 | 1.70 | 4.9 | 1.45 | 8.0 | 28 | 27.4 | 0.07 | 1.15 | 0.01 |
| 0.5 | `http+1000+tls` | 124 | 100 | 0.88 | 2.11 | 6.2 | 1.80 | 7.8 | 27 | 34.8 | 0.07 | 1.02 | 0.01 |
| 0.6 | `1000+tls+kill` | 169 | 100 | 0.88 | 2.19 | 30.5 | 1.56 | 46.8 | 76 | | 0.19 | 1.05 | 0.00 |
| 0.6 | `http+1000+tls` | 124 | 100 | 0.82 | 1.44 | 4.0 | 1.35 | 8.8 | 26 | 26.5 | 0.06 | 1.08 | 0.00 |
| 0.6 | `http+1000+tls` | 124 | 100 | 0.78 | 1.42 | 4.1 | 1.34 | 5.7 | 30 | 26.6 | 0.06 | 1.04 | 0.00 |
| 0.6 | `burst` | 139 | 100 | 0.97 | 2.00 | 4.8 | 1.66 | 9.0 | 11 | 15.4 | 0.12 | 1.15 | 0.03 |
| 0.6 | `burst` | 139 | 100 | 0.95 | 1.81 | 4.0 | 1.62 | 6.7 | 17 | 15.5 | 0.12 | 1.12 | 0.01 |
| 0.5 | `burst` | 139 | 100 | 1.05 | 2.16 | 4.3 | 1.98 | 5.7 | 17 | 21.2 | 0.13 | 1.20 | 0.03 |

A node of 0.6 held 138 million keys in 14.6 GB, and one of 0.5 held 208 million in 23.2 to 23.7 GB. After three minutes the recompute was 13 s behind in 0.6, and 38 to 62 s in 0.5.
The Go clients' worst seconds came about every 35 s with both builds, like [the disk's spells](#what-stalls-a-long-run).

**While a node is dead, each collection on a survivor still costs a slow second.** The run with a kill had four of them after the kill, which marked for 20 to 24 ms. Their seconds had p99s of 39 to 47, and no other second passed 10.4. Nothing was refused.

### Twelve minutes, in which a node dies and returns

![Each second's latency, while a node dies and returns](images/failure-0.6.svg)

| build | case | thousands a second | `ok`, % | p50 | p99 | p99.9 | median second | worst second | longest call | CPU | late | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | `burst+returns+12m` | 114 | 100 | 0.99 | 5.86 | 44.8 | 1.81 | 104.4 | 112 | | 0.12 | 1.24 | 0.01 |

**Every answer was `ok`, but this run doesn't confirm 2 ms.** Of its 720 seconds, 250 were over. It ran below the peak because the disk had only about 80 GB free, of which it used 55.
The leader was killed at second 240, started at 300, and ready at 352. The worst second had 36 before the kill, 30 until the node was ready, and 104 afterwards.

The second of the kill didn't stand out. Most slow calls came in a few long stretches: seconds 218 to 233, before any fault, then 419 to 438, and 601 to 612.
They come about 190 s apart, and **a run of three minutes at this rate ends before the first.** They last longer than the disk's usual spells. Larger merges on the shared disk are a guess, since the run had no timeline. The audit found no difference, but it recounted only 12 values, from 36 events.

### Other cases

These are single short runs, so they meet no target. Most ran on the cluster of the three-minute runs before them. `outcomes` had 10 million cards, and its rate and CPU count requests. `quota` was young, with 3 million.

| build | case | thousands a second | `ok`, % | p50 | p99 | p99.9 | median second | worst second | longest call | CPU | late | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | `grpc+1000+tls+20s` | 169 | 100 | 0.93 | 1.72 | 5.2 | 1.60 | 5.9 | 20 | 22.2 | 0.10 | 1.18 | 0.00 |
| 0.6 | `1000+tls+4ms+12s`\* | 169 | 99.8556 | 0.84 | 1.49 | 4.2 | 1.47 | 1.8 | 12 | 20.9 | 0.15 | 2.27 | 0.00 |
| 0.6 | `1000+tls+pause+21s`\* | 169 | 100 | 0.97 | 2.93 | 78.8 | 1.96 | 96.8 | 67 | | 0.44 | 1.70 | 0.01 |
| 0.6 | `http+1000+tls+10ms+10s` | 334 | 50.7002 | 9.92 | 14.14 | 15.2 | 14.14 | 14.3 | 20 | 20.1 | 6.37 | 1.50 | 0.02 |
| 0.6 | `ordinary+20s`\* | 169 | 100 | 1.01 | 60.67 | 139.3 | 5.76 | 146.4 | 154 | 10.6 | 4.83 | 1.95 | 0.01 |
| 0.6 | `http+200+proxy+12s`\* | 44 | 100 | 0.64 | 1.08 | 1.3 | 1.02 | 1.2 | 2 | 21.3 | 0.04 | 1.54 | 0.00 |
| 0.6 | `burst+20s` | 504 | 100 | 1.56 | 7.58 | 10.2 | 6.88 | 10.4 | 15 | 9.3 | 0.21 | 1.31 | 0.04 |
| 0.5 | `ordinary+20s`\* | 169 | 99.195 | 0.98 | 191.49 | 1003.5 | 13.38 | 1003.5 | 317 | 14.0 | 107.52 | 1.57 | 0.02 |
| 0.6 | `outcomes+20s`\* | 329 | 100 | 1.21 | 3.10 | 6.9 | 2.81 | 6.9 | 12 | 9.2 | 0.12 | 1.20 | 0.11 |
| 0.6 | `quota+http+1000+15s`\* | 124 | 100 | 1.19 | 3.73 | 7.2 | 3.12 | 5.3 | 15 | 28.4 | 0.10 | 1.54 | 0.24 |

- **An ordinary Go program is far from 2 ms at the peak.** Its generator was itself 4.8 ms late, and its median second had 5.8. We didn't trace this run.
- **A pause cost little, and its end much.** The worst second had 3.3 while the node was paused, and 97 after it resumed.
- **The burst** was all `ok` for 20 s, on six cores a node.
- **At twice the peak over HTTPS,** 169,000 answers a second were `ok` within 10 ms. Few of the rest were refused: most came late or never. The generator was overloaded too.
- Under the quota, the nodes were throttled 48 times.

**Not timed on this engine:** aged and full state, so neither scarce memory nor `1000+aged+kill`; one Go client; a long burst or overload; and one node alone.

### Ladders

![p99 latency against load, for 0.6 and 0.5, beside Redis, the first version and the floor](images/latency-0.6.svg)

Each step is a single run of 12 s, on the cluster of the three-minute run before it. **So short a run mostly misses the disk's spells and the later merges, and overstates capacity.**
A star here mostly means that the floor's two seconds were slow, just after the step before.

| build | case | thousands a second | `ok`, % | p50 | p99 | p99.9 | median second | worst second | longest call | CPU | late | floor | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | `burst+12s` | 54 | 100 | 0.83 | 1.45 | 2.4 | 1.44 | 1.5 | 8 | 26.6 | 0.15 | 1.32 | 0.01 |
| 0.6 | `burst+12s`\* | 104 | 100 | 0.94 | 1.77 | 8.6 | 1.58 | 4.0 | 24 | 19.3 | 0.35 | 3.38 | 0.02 |
| 0.6 | `burst+12s`\* | 169 | 100 | 0.99 | 1.79 | 2.7 | 1.78 | 2.2 | 4 | 12.6 | 0.13 | 2.10 | 0.01 |
| 0.6 | `burst+12s` | 254 | 100 | 1.04 | 2.06 | 2.6 | 1.85 | 2.4 | 3 | 10.3 | 0.14 | 1.36 | 0.01 |
| 0.6 | `burst+12s` | 334 | 100 | 1.15 | 2.93 | 4.0 | 2.78 | 3.9 | 6 | 10.1 | 0.15 | 1.47 | 0.05 |
| 0.6 | `burst+12s`\* | 424 | 100 | 1.31 | 3.04 | 4.2 | 2.94 | 3.6 | 14 | 9.0 | 0.15 | 5.76 | 0.03 |
| 0.5 | `burst+12s` | 104 | 100 | 0.95 | 1.71 | 4.0 | 1.67 | 2.5 | 8 | 22.7 | 0.35 | 1.32 | 0.01 |
| 0.5 | `burst+12s`\* | 169 | 100 | 1.00 | 2.00 | 2.6 | 1.92 | 2.5 | 4 | 15.6 | 0.12 | 2.60 | 0.01 |
| 0.5 | `burst+12s` | 254 | 100 | 1.06 | 2.17 | 2.8 | 2.16 | 2.4 | 11 | 13.4 | 0.13 | 1.39 | 0.01 |
| 0.5 | `burst+12s`\* | 334 | 100 | 1.91 | 11.33 | 13.4 | 8.02 | 13.4 | 15 | 13.5 | 0.41 | 1.30 | 0.32 |
| 0.5 | `burst+12s`\* | 424 | 85.6752 | 25.86 | 1003.52 | 1003.5 | 1003.52 | 1003.5 | 177 | 13.2 | 0.43 | 3.35 | 0.20 |
| 0.6 | `http+1000+tls+12s` | 54 | 100 | 0.57 | 0.95 | 1.2 | 0.91 | 1.1 | 3 | 32.6 | 0.04 | 1.18 | 0.00 |
| 0.6 | `http+1000+tls+12s` | 104 | 100 | 0.66 | 1.10 | 1.5 | 1.08 | 1.4 | 4 | 24.1 | 0.05 | 1.05 | 0.00 |
| 0.6 | `http+1000+tls+12s` | 139 | 100 | 0.80 | 1.49 | 3.8 | 1.41 | 3.8 | 7 | 23.4 | 0.07 | 1.14 | 0.00 |
| 0.6 | `http+1000+tls+12s`\* | 169 | 100 | 0.89 | 1.56 | 3.5 | 1.52 | 2.5 | 19 | 22.1 | 0.09 | 1.81 | 0.00 |
| 0.6 | `http+1000+tls+12s`\* | 214 | 100 | 1.04 | 1.77 | 2.7 | 1.75 | 1.9 | 5 | 20.1 | 0.19 | 1.68 | 0.00 |
| 0.5 | `http+1000+tls+12s` | 54 | 100 | 0.66 | 1.17 | 3.3 | 1.11 | 1.8 | 7 | 42.1 | 0.05 | 1.49 | 0.00 |
| 0.5 | `http+1000+tls+12s` | 104 | 100 | 0.78 | 1.35 | 2.3 | 1.28 | 2.1 | 4 | 32.0 | 0.06 | 1.27 | 0.00 |
| 0.5 | `http+1000+tls+12s`\* | 139 | 100 | 0.82 | 1.50 | 3.6 | 1.42 | 2.9 | 7 | 27.3 | 0.07 | 2.98 | 0.00 |
| 0.5 | `http+1000+tls+12s`\* | 169 | 100 | 0.94 | 2.37 | 5.7 | 1.92 | 4.7 | 13 | 26.5 | 0.10 | 2.15 | 0.00 |

The HTTPS ladder of 0.6 ended before it passed 2 ms. An earlier ladder of 0.5 with Go clients, of 15 s on a fresh cluster, had p99s of 1.55, 1.79 and 2.27 at 104,000, 169,000 and 254,000 a second.

### The peers

These are single runs of 8 s from empty, on another calm host an hour earlier. Redis is 8.8.0, synced on a majority. The first working version is `4b96473`, with its own generator.

| system | thousands a second: p99 |
| --- | --- |
| the floor | 50: 1.19; 165: 1.18; 330: 1.26; 500: 1.29; 1,000: 1.37 |
| Redis | 2: 9.25; 10: 13.2; 45: 24.2; 100: 74.8; 165: 4,373, since it stored only 102 |
| the first version | 5.8: 43.0; 13.8: 165; 28.8: no `ok` answer |

Neither Redis nor the first version kept 2 ms at any rate that was tried.
