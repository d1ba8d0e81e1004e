# Keeping up with the peak while memory is full

**Problem.** Aged and full nodes of six cores [fell behind after a minute or two](aged-steady-state.md). Runs piled up, loads rose from 9 to over 27 for 100 events, and the collector ran twice a second.

**Method.** One node of six cores and 2 GiB took 169,000 events/s under a sampling profiler. Every 10 s it printed its runs' sizes, its regions, and its loads by kind.
That machine was busy, so it shows backlogs and CPU, but not tails. All figures are single runs, and µs are for an event.

## The loads are real

| loads in the 12th stretch of 10 s | keys | members |
| --- | --- | --- |
| a filter was wrong | 1,800 | 2,400 |
| the record had one event | 432,000 | 148,000 |
| it had more | 125,000 | 31,000 |

Three minutes of the peak are 30 million events, which is more than the aged month has. So the load makes its own cold keys: they are seen once, evicted, and seen again.
The runs' filters and indexes also grow from 12 to 240 MB in two minutes, and the records' room falls from 720 to 460. Regular keys begin to go after 100 s.

**Wrong guess:** that filters lacked room. They caused under 1% of the loads, and under 2% on a node of 340 MiB.

## What was wrong

| cause | evidence | change | its own gain |
| --- | --- | --- | --- |
| The records' index kept its pages when it shrank, and pages that were touched ahead were never returned | The heap's limit fell to 302 MB, with 2.1 collections a second | Both go back to the system | The limit stayed near 500 MB for 150 s, with 0.7 a second |
| A recompute that caught up made every other Batch job rest, merges too | 36 runs. Their filters cost the workers 2.3 µs | Merges of runs and tiers catch up with it | With the next row, at most 25 runs |
| Six of the stream's runs were never merged between laps, unless the base had over 800 MB | 22 runs of about 30 MB | They are merged if they are smaller than the base | |
| One slow step, as while a node warms, pressed the stream for good. It stayed so while a step took a third of the time | Steps took 1.05 of every 2.7 s, and the recompute rests beside a pressed one | It stays pressed only past half | Not timed alone |
| At 12 waiting runs they were merged, and could then only be written again | That cost 1.1 µs more, just when the cores were full | Catching up begins at 6 steps, not 8, and merging at 20 | Not timed alone |
| Background work wanted all of the two shared cores, or more | It took 10.6 µs while falling behind. Half a core polled | Batch threads may also run on all workers' cores but the first's | See below |

After the first three changes the recompute still ended 95 s behind, with 0.7 cores of steal. After all six it stayed within 20 s, with 0.2 of steal. So the host explains some of that.

### Lending the time that workers poll

A polling worker yields, and a job yields every 100 µs. So it is enough to let a Batch thread onto that core. Lending pauses for 5 s after any Pressing job, since in a burst the workers have no time to spare.

Three nodes on a quiet machine changed variant every 5 s for 100 s (`7499e7b1`). These are the quartiles of the seconds' p99s, in ms:

| | no lending | lending |
| --- | --- | --- |
| another worker comes on duty at 80% | 1.51, 1.59, 1.70 | **1.50, 1.59, 1.75** |
| at 55% | 1.53, 1.61, 1.67 | 1.54, 1.61, 1.83 |

So it costs the tail little. **Its gain is unproved:** over the first 55 s, one node's lag was the same without it, and so it was in three minutes on crowded cores. It was kept as slack, since the stream and Batch jobs alone took 1.26 of the two shared cores there, and waited for 0.63 more.

| not built | why |
| --- | --- |
| Jobs in the kernel's idle class | A thread can't leave that class without a privilege, and a starved one holds up every collection |
| Slices of jobs on a worker's own goroutine | A job may wait for the disk between two slices |
| Only two workers on six cores | They need 1.6 to 2.3 cores |

## Less CPU

| change | gain, from profiles of different runs |
| --- | --- |
| A fold reads a member only from the newest run that has it, if no older run has anything as new. A table's expiry tells that, so no format changed | Reading members 0.66 µs in place of 0.97. It helps only members of the longest distinct window |
| A fold asks one filter at a time, for 256 members | 0.40 in place of 0.57, with somewhat fewer runs |
| Workers fetch both cache lines of a thinned filter's line | Asking 0.44 in place of 0.58, likewise |
| The disk's scheduler tells Go that it has had a turn. Go's monitor otherwise takes its slot every 10 ms, and then wakes about fifty times | The monitor 0.16 in place of 0.41 |
| Scans reuse their buffers | Buffers for reading runs had been a ninth of a small node's garbage. Not timed |

## Where it stands

These are three nodes on a quiet machine. The build had a timeline, and the aged runs went through the four variants above. No checked answer was wrong, and no audit followed.

| case | s | `ok` | p99, ms | loads for 100 events | time in a lap | steal, cores |
| --- | --- | --- | --- | --- | --- | --- |
| `aged-tenth`, 2 GiB | 100 | all | **1.84** | 25 | 44% of the first minute | 0.01 |
| `full` | 120 | all | **1.76** | 29 | 42% of the first minute | 0.01 |
| `aged-tenth`, 4 GiB | 180 | 99.71% | 26 | 8, 18 and about 29 by minute | none of the first minute, 75% of the second | 0.40 |

- **No calm run lasted three minutes.** In the last 15 s of `full`, the median second had 2.38 ms.
- The third run's median second had 1.5 to 1.8 ms for a minute, 2.6 to 2.9 in the next, and up to 5 in the last. Eviction began after that first minute, and when the steal began isn't known.
- **What is left of the tail is the disk.** In the first run, counting took 0.59 ms at p99 and the sync 1.21. Of the rows over 2 ms, over four in five waited for the sync. At the worst moments all three nodes' writes took 2 to 7 ms together.

### Ten times the memory

One node of 340 MiB had the aged state, which is 3,450 MiB. Its runs were dropped from the page cache twice a second, and it took 30,000 events/s with attacks on top. All answers were `ok` in both runs.

| s | steal, cores | p50 | p99 | p99.9 | loads for 100 events |
| --- | --- | --- | --- | --- | --- |
| 25 | 0.2 | 1.01 | 6.21 | 11.4 | 41 |
| 30 | none | 0.43 | **1.74** | 12.4 | 44, and 38 touches waited |

It collects twice a second, and no other replica hides that. Its heap's limit would allow about three times as much garbage. Using that wasn't tried.

### Three minutes of one node

These had the whole history. A search of seeds ran on the same cores, so they show backlogs and loads, and no latency.

| memory | `ok` | loads for 100 events, by minute | evicts from | time in a lap | most runs | longest lag |
| --- | --- | --- | --- | --- | --- | --- |
| 3 GiB | 99.98% | 9, 28, 34 | 45 s | 42% | 19 | 19 s |
| 2 GiB | 86.5% | 17, 38, 53 | 30 s | 58% | 24 | 27 s |
| 2 GiB, without lending | 85.2% | 15, 36, 50 | 30 s | | 22 | 23 s |

So 3 GiB is about the most at which every minute has eviction. Its loads never fell under 7.3 for 15 s.

## Against the roofline

**13 µs is missed.** These are one node with the whole aged history, on the busy machine, without polling.

| µs | 4 GiB, 20 s, backlog paid | 2 GiB, 120 s, no release profile | roofline | what it is |
| --- | --- | --- | --- | --- |
| the loop, and waking workers | 3.0 | 2.5 | 1.1, with ids | Nearly half is system calls |
| ids on the request path | 1.8 | 2.2 | | About half is probes of the tiers' filters |
| routing and tombstones | 1.2 | 1.2 | with counting | 0.4 to 0.5 is tombstones |
| counting | 4.3 | 5.0 | 1.0 | Five records, each behind three dependent cache misses |
| eviction | 0 | 0.7 | 0.1 | 2.3 records an event |
| key filters | 0.35 | 1.2 | 0.1 | Two absent records ask every older run |
| cold loads | 0.6 | 1.5 | 0.7 | 9 and 28 for 100 events. Two thirds is the kernel's |
| stream and recompute | 5.2 | 6.0 | 1.0 | The recompute probes ids and tombstones again |
| merges and laps | 0.2 | 1.4 | 0.6 | |
| writing and packing the log; the disk's scheduler | 0.9; 0.6 | 1.4; 0.6 | 0.2 | |
| the runtime and the rest | 1.1 | 0.9 | 0 | |
| all | 19.4 | 24.5 | 4.8 | |

No line could give the 6 µs that are lacking. Folds that cost nothing would still leave 14.

Steal inflates these. The three minutes on 3 GiB had none, and took 15.7 µs with the backlog paid. That flatters it, since polling is subtracted by the clock, and so includes waits for a core.
A renewed profile for the release gained nothing, and wasn't kept: 14.7 and 15.3 µs in runs of 9 s, against 14.5 and 15.6.

## Two tests rested on when laps fell

- One said that a store with 1 MiB reads less than twice as often late in a load as early. It took one late sample, which came just after a lap: 11,219 reads, between 19,094 and 14,327. That is why merging between laps once seemed to fail. It now takes four. They are 20,161, 11,300, 14,768 and 18,870, after 5,791, so the old bound stays as the test of a known bug.
- A scenario brought laps about with empty runs, which were now merged first. It has less memory now, and the same assertions.
