# The tail of an aged node

**Problem.** At 169,000 events/s, three [aged](aged-state.md) nodes had a p99 of 4.9 ms, and one alone had 32. Eviction and compaction were suspected.

## What it was

One node of six cores and 2 GiB showed it best, since no other replica hides a pause. All figures here are single runs on a busy machine.

| cause | evidence |
| --- | --- |
| The collector | It ran once a second: an event allocated 1.05 KB, and the heap had 150 MB of room. The median second's p99 was 14 ms, and 2.5 with collections off |
| Waiting for a core | In a trace of the scheduler, workers were in waits of over 1 ms for 12% to 22% of the time, and mostly behind another worker. With jobs on the other cores the kernel found none idle, and woke a worker on its waker's |
| Jobs that take their fair share | With each worker pinned, it still waited up to 4 ms behind a job that yielded every 100 µs |

Eviction and compaction weren't among the longest runs or waits. **Wrong guess:** that they were.

## Options

Three nodes on a quiet machine had a tenth of the aged history, and loaded 9.7 records for 100 events. Each row is one run of 22 s from the same files, and every answer was `ok`.
The floor's p99 was 1.13 to 1.26. All rows have [the cheaper counting](aged-cpu.md).

| | p99, ms | CPU, µs |
| --- | --- | --- |
| threads run anywhere | 2.05 | 22.6 |
| the loop and the workers have cores of their own | 1.85 | 23.2 |
| **and a Batch job rests 2 ms whenever it finds its core wanted** | 1.57 | 22.9 |
| and each share of the keys stays on one thread | 1.66 | 23.8 |
| that rest and own cores, with twice the heap's room | 1.50 | 21.9 |
| the same without own cores | 1.76 | 22.4 |

- **The rest is also the rule for debt.** In a burst the stream wants the jobs' cores, so the recompute, merges, laps and packing get about a twentieth of one each. No threshold says what a burst is.
- **Twice the room** took 350 MB more of each node's 2 GiB, which a node with full tables hasn't got. It wasn't kept.
- **A cap on the cores' use,** with Batch jobs taking what is left under 70%, wasn't built. The peak alone takes nearly that, so its debt would never be paid.
- **Wrong guess:** that shares which move between cores cost much. Waking every worker for every frame cost more.

Of the garbage, 120 bytes an event were sums that waited for a fold's writer, and about 75 were the workers' values. Both now reuse their memory.

## It didn't hold

An hour later, with the whole history, one run of 20 s was all `ok` but had a p99 of **4.70 ms**, and over 3 ms in every second. It loaded 13.9 records for 100 events, and cost 21.5 µs.
The floor was 1.45, and that host aged the cluster in 290 s where others took 200.

The cause wasn't found. The history may be it, but 165 features on young nodes went from 1.3 ms to 4 in the same hour. Between the two builds, workers began to poll, Go's scheduler got fewer slots,
the client's lanes changed, and cold lines were read in bursts. A tenth of the history on the later build would tell which kind of cause it is.

The first suspect, from reading the code alone, is the workers' duty, which the earlier build lacked. Aged keys need about 1.5 cores of workers, so two are on duty, each over 70% busy.
The third is woken after a millisecond of that, on the jobs' cores, where it can hold a share until the next tick. A `fullShare` of 0.5 would test it. An attempt to do so gave no figures, since the host withheld 10 to 21 cores throughout.

A run of three minutes gave no figures: its host was starved, and its recompute was still going 35 s after the load, when the time allowed ran out. So the debt may grow at the peak. The full state wasn't timed again.

## The stream in a burst

One aged node of eight cores was offered 400,000 events/s and more, on a busy machine. Its workers were idle for 40% of the time, and it declined writes because its stream was full.
A step of 380,000 rows took 1.15 s, and 0.36 once the requests had stopped.

| single runs | stored a second |
| --- | --- |
| before | 322,000 over 10 s, and 298,000 over 20 |
| the stream is pressed once a step takes longer than its rows took to come, and then gets the disk's quickest lane | 405,000 over 12 s |
| and Batch jobs rest 20 ms beside a Pressing one | 361,000 over 20 s, with a third as much of the recompute. Its own gain wasn't timed |

The old rule gave the quickest lane to a stream with two whole steps waiting. With 2 GiB the replica declines writes before that, so it never applied.

**500,000 is missed.** The two cores that jobs share are now the limit: the stream takes 2.5 µs an event, merges of its runs 0.4, and the log and the disk 1. The workers would need 4.1 of their five cores.
Next would be the judge, which is one thread at 1.6 µs.

## Less memory

These were on a disk that other work shared, so they show little.

| one node | `ok` | |
| --- | --- | --- |
| at the peak, with three quarters of the id filters' room, and their files dropped from the page cache twice a second | 77%; 92% | 14% of ids read. The disk did 25,000 reads/s |
| 256 MiB with 3.7 GB on disk, at 30,000/s, the runs dropped likewise | 97% | 1.9 loads an event, and workers waited for room in the disk's queue |

## Timed in turn

Three pairs of 10 s on the aged state, without the release's profile, gave a p99 of 3.23, 1.91 and 2.13 ms for ef709a26, and 4.25, 7.10 and 4.77 for 1f0389dd. The first old run and the last new one were on a starved host.
CPU was 21.5, 19.7 and 23.5 µs, against 24.8, 28.9 and 25.8. So the aged state hasn't become slower, though 1f0389dd once had 1.90 and 2.62 on another host. The wide feature file wasn't timed again.
