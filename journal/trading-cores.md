# Trading cores in a collection

**Problem.** No call may take over 10 ms while a node dies, yet one collection of garbage on a survivor made calls of 15 to 20. Go's own pauses in it are about 1 ms each.

**How it was found.** In Go's trace, each [tied goroutine](own-cores.md#threads-that-arent-locked) changes threads two to four times in a collection. The largest sum of waits, 28 ms in ten collections, was in our own `sched_setattr`.
A goroutine that landed on an ordinary thread first changed that thread's class. That put it last in the queue of a shared core, behind the marking threads. Only then did it ask for its own core.

**Decision.**

- A goroutine that lands on another tied one's thread trades cores with it. Neither thread has to move.
- One that lands elsewhere takes its core first, and its class afterwards.
- It looks between any two sockets or tasks, and not only after a round. The number of its slot in Go's scheduler tells it, without a system call.

The generator's lanes had their own way to keep a core, which could free a thread that another lane had just taken. They now use their ties.

## Figures

One node of six cores took 35,000 HTTP requests a second, and was made to collect about three times a second. The figure is a front thread's time in rounds or waits of over 0.7 ms, in the median collection of a run of 5 or 6 s.
Each column is one set of runs on a busy machine. The runs on the quiet machine were all starved.

| ms | about 2 cores of steal | about 1 | about 0.5 |
| --- | --- | --- | --- |
| before | 19.7, 17.4 | 20.5 | 13.8 |
| trading, and the core first | 16.6, 15.4 | | 10.6 |
| **and looking often** | | 11.5 | 10.5 |
| 8 slots in place of 13 | 11.9, 11.4, without looking often | 15.3 | |
| locked to its thread while Go marks | | 10.4 | |
| both of those | | 11.7 | |

A last set, at 50,000 requests a second, showed no gain: 16.7 before, and 18.4 and 14.7 after. With [shared writes](shared-writes.md) too it had 13.8 and 11.8.

So trading gains between nothing and a quarter. Looking often showed no gain in its one clean pair. It stays for the second column, which is weak evidence.
Fewer slots would let jobs keep urgent goroutines waiting. Locking removed three quarters of the moves and little of the wait, and needs a private variable of the runtime.

**Wrong guess.** That the thread which restarts the world is displaced by the markers that it wakes, and so holds everyone up. That fitted one collection of the five that were read. The others' first pause was about 1 ms.

**Left.** A collection still makes calls of over 10 ms on that machine. By a profile, a tied thread's core is idle for 2.8 ms of one, and marks for 1.2. The goroutine waits 1.0 to be moved, and spends 0.7 in write barriers and 0.5 in moving.
No part is large, so the next gain is in collecting less often.
