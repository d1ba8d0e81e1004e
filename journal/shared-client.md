# A client that many goroutines share

**Problem.** Every call took the lock of the pool's queue. One client that four threads shared had a p99 of 5.5 to 6.3 ms at 165,000 events/s, and with seven it stopped at 240,000 to 300,000/s.
The benchmark hid this for a release, since it had one sender for each client.

**Decision.** A caller adds its call to a lock-free list. It tries the lock only when a flush or an alarm is due, and if that fails it leaves the work to the holder. No caller waits for another.

## How we knew

A small program drove one client against a canned node, which answers every frame with ones. Two locked threads sent 165,000 calls a second for 3 s, on three cores of a crowded machine.
Go's mutex profile had 118 ms of waiting for the client's locks, nearly all under `Submit`. Afterwards it had 3.6 ms, where the calls of the first moments are relayed.

Three things made a short lock costly:

- In an application a waiter parks at once, [since polling there is worse](own-cores.md). A goroutine that is locked to its thread then needs two other threads to wake it.
- The holder set the flush's timer with a system call that told Go's scheduler, which could then take the holder's slot.
- The caller who sent a flush also took the lane's lock, which the lane holds while it copies frames.

## The roofline

| for each call | µs |
| --- | --- |
| checking, hashing and encoding | 1.1, as [measured before](callers-process.md) |
| a cache line that another caller had last | 0.07 to 0.24 |
| waking the lane and setting a timer, once for about 32 calls | 0.2 to 0.7 |

So a start should take 1.5 to 2 µs, and one shared line should carry at least 4 million calls a second.

## The options

`BenchmarkSubmit` has only the queue, with an engine that ends calls at once. These are nanoseconds a call over all callers, in three runs in turn, on four crowded cores.

| callers | the lock | **one list** | a list for each slot of Go's scheduler |
| --- | --- | --- | --- |
| 1 | 758, 853, 638 | 844, 1,239, 588 | 1,178, 1,055, 765 |
| 2 | 801, 1,274, 711 | 670, 867, 466 | 605, 497, 704 |
| 3 | 870, 1,101, 745 | 637, 857, 574 | 576, 431, 420 |
| 7 | 1,082, 1,235, 891 | 747, 738, 603 | 554, 530, 458 |

That benchmark's goroutines aren't locked to threads, so parking costs them little. The paced program shows more. These are µs in `StartRecord` at 165,000/s, in three runs in turn:

| | the lock | **one list** | lists for each slot |
| --- | --- | --- | --- |
| one thread, mean | 3.8, 3.4, 3.4 | 3.8, 3.3, 3.4 | 3.5, 3.3, 3.4 |
| two threads, mean | 7.1, 6.5, 6.3 | 3.7, 3.8, 3.8 | 4.0, 3.6, 3.9 |
| two threads, p99.9 | 708, 606, 625 | 161, 171, 155 | 167, 149, 168 |

The median was 1.6 to 1.7 in all. Lists for each slot (`6cb06dbf`) win only above a million calls a second. They also reorder the calls of a goroutine that changes its slot, and know the queue's length only roughly. So they lost.

## On a quiet machine

Three nodes of six cores, young state, runs of 10 s. *After* has the list and [the two changes for blocking calls](blocking-calls.md). Only the first round had a calm host, so each figure is one run, or two.

| case | | thousands a second | `ok` | p50, ms | p99 | the senders' lateness at p99 | the caller's CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4-threads` | before | 169, 169 | all | 0.80, 1.04 | 1.54, 2.83 | 0.67, 1.64 | 20.3, 18.1 |
| | after | 169 | all | 0.96 | 1.68 | 0.27 | 18.5 |
| `7-threads@330000` | before | 255 | 82% | 811 | missed | 995 | 15.6 |
| | after | 334 | all | 1.13 | 1.98 | 0.28 | 21.8 |

With 4 to 11 cores of steal, four threads had a p99 of 963 before, and 14.5 and 8.3 after. Seven kept up in neither build: 109,000 and 152,000 a second before, and 225,000 and 271,000 after.

A node's front threads use the same queue, and now take its lock only when a flush is due. In a profile of a lone node under 20,000 HTTP requests a second, the queue took 0.32, 0.25 and 0.37 µs a call before, and 0.36, 0.35 and 0.36 after.

## A lane that times the flushes

The caller who finds a flush due wakes the lane, and the next one sets the timer. Those system calls take 20 to 40 µs here, so a start's mean is well above its median.
In `20c093b8` a busy client's first lane sets itself a timer for each flush, by the rate of the last, and callers make no system call. Two threads, in three runs in turn:

| µs in `StartRecord` | callers send | the lane does |
| --- | --- | --- |
| a first form, at 165,000/s: mean | 3.4, 3.4, 2.8 | 2.1, 2.2, 1.8 |
| the same at 330,000/s | 3.8, 4.1, 2.8 | 2.2, 2.3, 1.6 |
| the finished form, at 165,000/s on a calmer host: mean | 2.1, 2.2, 2.7 | 1.7, 2.0, 1.7 |
| the same: p99 | 21, 23, 26 | 5, 9, 6 |

It reaches the roofline. But a flush then waits for a lane that may be reading replies, and on the quiet machine it gained nothing, so it was removed.
These are p99s in ms from runs of 7 s. A star marks a starved host, which the lane's build met more often.

| case | **callers send** | the lane does |
| --- | --- | --- |
| `4-threads` | 1.69 | 1.96 |
| `7-threads@330000` | 2.33, 3.25\* | 5.25\*, 11.5\* |
| `ordinary` | 12.6, 18.6\* | 18.9\*, 20.4 |
| `go+reads`; its reads | 1.92; 1.29 | 3.13\*; 1.82\* |

So seven threads have had 1.98 and 2.33 ms on a calm host, and don't yet keep 2 ms reliably.

## A call that nobody sent

The new tests found a fault in the old queue of a node or a proxy. A goroutine that queued a call between rounds woke a task of a front thread. If that thread had just passed the point at which it sends the queue,
it ran the task in the same round and went to sleep. The call then waited for the thread's next round, whatever caused that.
`pool.NoCallIsLeftInTheQueue` hangs on the old queue. The alarm is now a timer of the thread, which always comes before that point.
