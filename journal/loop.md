# The loop and its threads

**Problem.** One thread owns a node's protocol state, so whatever keeps it from its core is in every request's latency: Go's scheduler,
background jobs, the collector, and its own system calls. Yet an idle node should take under 2% of a core.

**How it was measured.** A throwaway server had the real loop and link on six cores. A spinning caller sent it 2,000 bytes every 60 µs; each frame cost the
loop 15 µs and each of two workers 12 µs, and was then answered. "Full" adds two Stream and four Batch jobs that never end, in steps of about 100 µs.
Variants ran in turn, nine times for 1 s, on a 32-vCPU virtual machine (Linux 7.3, a tick of 4 ms) whose other work kept the load between 10 and 40.
That work set the median run's p99 at 1 to 7 ms whatever the variant, so the tables give the median p50 and the **best** run's p99, in µs. Differences under about 30% mean nothing.

## What each choice gained

Each row takes one thing away from the code as it is.

| without | p50 | best p99 | besides |
| --- | --- | --- | --- |
| nothing, with no jobs | 139 | 333 | the loop takes 53% of its core, and a worker 54% |
| workers' naps, so that the loop wakes them through a futex | 172 | 365 | **the loop takes 75%**, and a worker 37% |
| threads of their own for the loop and workers | 211 | 331 | no clear gain, here or in two earlier sets |
| nothing, when full | 271 | 1,379 | |
| `sched_yield` in `Pace` | 351 | 2,851 | an earlier set had 3,334 against 685 |
| low priority for jobs | 493 | 1,681 | with no yield either, an earlier set had a p50 of 2,331 against 168 |
| the short slice for the loop and workers | 311 | 1,275 | no gain once jobs yield; before that, a p90 of 1,136 against 293 |
| slots in Go's scheduler beyond the cores (an earlier set, full) | 28,885 | 74,821 | three, for the loop and workers alone, were enough here: 348 and 740. Jobs that fill their slots would then hold up HTTP and Raft |

- **Why jobs yield.** A thread of the lowest priority still gets its 1.5% of a contested core, and the kernel hands that out in whole ticks. So the loop
  was away for 4 ms about as often as a p99 counts. Yielding makes the piece one step long. The first guess, that priority alone would let `Pace` do nothing, was wrong.
- **Naps against spinning.** Workers that spin for 60 µs had a p50 of 105 against 148, no better tail, and took 86% of a core against 56%. A loop that polls for 60 µs
  before sleeping took 90% and had no better tail. Workers that wait on a channel had about the worst p50.
- **Starting an Urgent job** took 169 µs, and takes 70. Go keeps a thread's newest goroutine for that thread, and another thread sleeps before it takes it. The loop never
  comes back for it, so `Go` starts an empty goroutine as well, which pushes the job out of that place.
- **Timers** are a `timerfd`, set only when the first deadline moves closer. One of 200 µs was 48 µs late at p50, and 247 at p99.
- **TLS** is decrypted by a goroutine, and encrypted on the loop, since a round's replies are few kilobytes and a handover is a wake-up. The two weren't compared.

## Idle cost

Three real nodes with six cores each and one shard, in percent of a core. The variants ran at the same time, with the first engine.

| how an idle loop sleeps | one shard | 20 shards |
| --- | --- | --- |
| no loop (`b4ade62`) | 1.4 to 1.5 | 1.5 to 2.2 |
| always in `epoll_wait`, keeping its slot; Go interrupts it every 10 to 20 ms | | 3.1 to 3.2, beside 1.5 |
| in an ordinary system call, which sets Go's monitor polling after each wake | | 7.3 to 7.5, beside 1.8 |
| in Go's poller, but tied to its thread, so that each wake is two | 2.3 | 3.2 to 3.5, beside 2.0 |
| **in Go's poller as an ordinary goroutine, and tied only while busy** | 1.7 | 2.3 to 2.4, beside 2.0 |

## The idle class, not taken

With Batch jobs in `SCHED_IDLE`, the full node was as fast as one with no jobs: p50 131 and best p99 274, against 271 and 1,379. A thread that wakes takes such a core for an
idle one. With one Stream and one Batch job the gain wasn't clear. The price is paid when other processes of the same scheduling group keep the cores busy:

| Batch jobs run at | a test of the counters that takes 1.2 s, beside two busy processes on two cores | longest stop for a collection, beside six on six cores |
| --- | --- | --- |
| ordinary priority | not run | 30 ms |
| **nice 19** | 12 s | 166 ms |
| `SCHED_IDLE` | unfinished after 90 s | 662 ms |

A collection must wait for every thread to stop, and a starved thread can't. A node should survive a busy neighbour, so it keeps nice 19. If nodes that have their cores
to themselves miss their p99 while several long jobs run, the class is one line in `internal/platform/thread`. The stops under busy neighbours were seen in one set of three runs, and only with jobs that yield.
They later proved to be enough for an outage, so [nice 19 went](bugs/K69-starved-threads-stopped-the-node.md). Jobs now run at [nice 6](jobs-give-way.md).

## The collector

The loop's and workers' sleeps are raw system calls that Go's stop signal ends, so they hold up no collection. With 64 MB live and 400 MB of garbage a second,
a ballast of 1, 128 and 1,024 MB gave 8, 3 and 1 collections in 4 s, and no difference in latency that this machine could show. So the ballast stays at 128 MB at most.
Idle slots run the collector's marking at ordinary priority, and a loop that allocates is made to help with it, so the request path should allocate nothing.
