# Cores of their own, and the collector

**Partly superseded:** [a worker keeps ordinary threads off its core](displaced-workers.md), [jobs give way](jobs-give-way.md) limits the workers on duty, [the heap](rare-collections.md) has more room, and [only busy threads poll](cpu-quota.md).

**Problem.** Well below saturation, a node's loop and workers stalled for 3 to 8 ms several times a second, and for 10 to 37 ms in each collection of garbage.

**How it was found.** Each round or turn over 2 ms was logged with its thread's CPU time, faults and switches, and matched with the kernel's and Go's traces.
That was one node of six cores at 300,000 events/s, with its files in RAM. The host often withheld a quarter of the cores, so only the causes are certain there, and not the sizes.

| a stall with | cause | fix |
| --- | --- | --- |
| one voluntary switch, 4 to 8 ms | A worker parked on the lock of the tables' region. It was locked to its thread, so waking it took two others | That lock and the judge's poll for 500 µs first |
| one forced switch, ending on a tick of 4 ms | The kernel woke another thread on the same core, often another worker, though a core was idle | Busy threads get a core each, and all others keep to the rest |
| no switch, in the kernel | The virtual machine's first use of a page: 9 µs, or 5 ms for a huge one | None. The benchmark can touch the memory first |
| a collection | Go stops each goroutine several times, and waits for every thread that marks. With 22 slots, those were over 15 on six cores | Fewer slots, and no locked threads |

## Threads that aren't locked

Go interrupts a goroutine that has run for 10 ms. A locked one then hands its slot to an ordinary thread, which hands it back. So a busy goroutine is no longer locked, and yields every 5 ms by the runtime's `goyield`,
which keeps it in its own thread's queue. The thread's class and core follow it if it moves, which the loop did after about one yield in 14. [The earlier lease](front-threads.md#what-lost) used `Gosched`, which offers the goroutine to any thread.

With the generator's lanes, lateness at p99 was 0.30 and 0.33 ms, against 0.58 and 1.42 without the yield.

**A bug on the way.** A goroutine that yields in that way never gives up its slot. On one core, the generator's lane kept the only one, and no reply was read. Every such goroutine now has a slot reserved.

## A collection

A small program had three polling goroutines on six cores, and 200,000 objects with pointers. These are the sums of their waits of over 1 ms, in 21 collections, from one trace each:

| | waits, ms | the median collection's longest gap |
| --- | --- | --- |
| 22 slots, locked | 590 | 8.0 |
| 6 slots, locked | 370 | 4.8 |
| **6 slots, not locked** | 200 | 5.0 |
| 10 slots, not locked, no cores of their own | 220 | 4.7 |

A node of six cores now has 13 slots. It also has room for 40 s of garbage in place of 12, within the same sixth of its memory. The leader builds its entries in one buffer, which was a fifth of its garbage,
and the ids of logged frames are remembered without pointers. None of these three was timed by itself.

**Wrong guess.** That a goroutine whose stack has been scanned waits in the queue of a marking thread, with no idle one to take it. A goroutine that woke every 200 µs to steal it changed nothing, and the traces showed that wait once in 21 collections.

**Left.** Each held frame still has six pointers until the id index drops it. Marking took 35 ms of CPU with 60,000 events/s.

## Who gets a core

Only a process that is bound to no more cores than it may use gives any out. About a third, and at least two, stay shared: with two of eight, those limited an aged node to 400,000 events/s while its workers idled. A goroutine keeps the core that it was on, and if it then waits for it a fifth of the time, another program is there:
no core is given out for a second, and then for twice as long each time.

Cores alone didn't help the workers, since helpers landed on the shared cores and held their shares there. So as many workers are on duty as the last 100 ms needed, those poll, and another is woken only after 1 ms of backlog.

| quiet machine, single runs | without | with |
| --- | --- | --- |
| own cores: p99 in ms at 169,000/s, aged | 2.05; 1.76 | 1.85; 1.50 |
| one polling worker in place of three that sleep: workers' stalls of over 1 ms in 5 s, with 1,000 callers | 250 to 300 | 12 to 16 |
| polling workers: `ok` answers at 500,000/s, with three workers | 95.3% | all |

**Cost.** A worker on duty fills its core, as the loop does. Jobs have fewer cores while a node is busy.

## Locks don't poll in an application

The client's queue has the same kind of lock, so the 500 µs of polling reached every program that imports it. There goroutines outnumber slots. When a holder was stopped, each caller in turn polled for the whole time
before it parked: 4,000 to 9,000 times in 4 s. Now only a process that has reserved slots polls: a node, a proxy or the load generator's main process.

| 2,000 goroutines reading in closed loops, on four cores of a crowded machine, two runs each | polling | parking |
| --- | --- | --- |
| GOMAXPROCS 2: p99 in ms | 361; 417 | 86; 82 |
| GOMAXPROCS 2: µs of CPU for a call | 19.8; 18.7 | 10.7; 12.2 |
| GOMAXPROCS 4: p99 in ms | 299; 323 | 55; 71 |
| GOMAXPROCS 4: µs of CPU for a call | 23.9; 21.4 | 11.4; 11.5 |

One pair with GOMAXPROCS 1 showed little difference. It wasn't timed on a quiet machine.
