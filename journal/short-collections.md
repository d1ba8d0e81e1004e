# Short collections

**Problem.** With 1,000 callers and a dead node, [a collection of garbage](rare-collections.md) marked for 60 to 200 ms, and answers were that late. A concurrent marking shouldn't delay them at all.

**Result.** A marking now takes about 10 ms, and requests halt for it. With a node dead, its second has a p99 of about 18 ms in place of 33. **The aim of 3 ms in the worst second is missed.**

## Why a concurrent marking stops requests

One node of six cores took 100,000 HTTP requests a second, and was made to collect every other second. It marked for 17 ms, and the longest call of such a second took 21. Go's trace showed these.

- A node has 13 slots in Go's scheduler, and Go marks on every idle one. So about nine marking threads share two cores, and the kernel ends their slices only at its tick, every 4 ms.
- A marking thread that loses its core while it scans a goroutine's stack keeps that goroutine stopped. The loop once waited 6 ms so.
- When one of Go's three full-time markers runs out of work, Go interrupts a running goroutine to start another in its place. That goroutine goes on in some thread on the crowded cores, and must get a turn there before it can move back. One front thread went 17 ms without ending a round.

So requests hardly move until the marking ends, and the marking is slow because it has two cores. Only Go's own collection every two minutes leaves idle slots alone, and a program can't ask for that kind.

## Less to mark

The live heap of 600 MB is mostly rows, which have no pointers and cost nothing. But each frame of the last 15 s had a batch in the id index and a piece in the stream, with ten pointers between them. A pointer costs about 25 ns.

| holder | now |
| --- | --- |
| The id index | Once frames are logged, it **joins** those that lie side by side in memory and are in one entry. So it keeps a few batches for each entry |
| The stream | A piece is all the frames of an entry that lie in one array. A frame is an offset and a size. The judge's findings are copied once they are final, and the batch is let go |
| A fold | It has those findings as values, which leaves one pointer of four for each frame |
| The list of histories' uses | It has ids in place of pointers. It used to keep an emptied history for 15 s after each error of a filter |

An idle node that held 80,000 frames was made to collect 100 times, under a CPU profile. Each build ran once.

| | CPU of a marking, ms |
| --- | --- |
| joined batches and the list of uses alone, while the stream still holds every batch | 18.5, and by Go's own log about the same as before |
| all four (`ce9c4275`) | 2.9, about that of an empty node |

Under load the first row did gain, since the stream keeps a frame for half as long as the index: a marking fell from 27.5 ms to 20. All four took it to 12.

**Wrong guess.** That this was nearly all of a real node's marking. In the table below it removes about a third. What the other 50 ms of CPU go to wasn't found.
A node with 1,000 Go callers has a goroutine for each of their links, and those stacks are the first suspect.

## Halting

Three nodes of six cores took the peak from 1,000 Go callers with TLS, on 10 million cards. They took turns to collect, one in each second, and the ways took turns too. The trial is in `07390a33`.
Each figure is the median of 8 to 15 seconds after one node was killed, from one run for each heap.

| way | before: marking, ms | that second's p99; its longest call | with less to mark: marking | p99; longest call |
| --- | --- | --- | --- | --- |
| no collection | | 3.6; 14 | | 2.7; 9 |
| beside requests, on two cores | 56 | 33; 52 | 47 | 27.5; 43 |
| the same, while jobs wait | 54 | 19; 27 | 38 | 28.4; 43 |
| **requests and jobs halt, and all six cores mark** | 14 | 27; 42 | 10 | **18.4; 34** |

The upper quartile of the last column's p99 was 44, 33 and 25. The samples are few: the second way's 19 didn't recur. While all three nodes were up, no way added more than 2.5 ms to the p99.

**Decision.** Where a node gives out cores, its tied goroutines and its jobs wait at their next step, and all other threads may use every core. The halt ends with the marking, or after 25 ms, so that a large heap can't silence a node.

**Cost.** A node with time to spare gains nothing. On one that took 69,000 requests a second, both ways had a p99 of 9 ms and a longest call of 15, though the marking was half as long.
With the former heap, halting lost there: 15 against 9. Threads take 1 to 3 ms to get their cores back, and the backlog takes as long again as the halt.

## What lost

These took turns on that one node. `eb23365c` has them all. Each pair comes from one run.

| trial | that second's p99, ms | against |
| --- | --- | --- |
| All cores for marking, with no halt | 14.4 | 15.6 beside requests |
| Halted goroutines stay locked to their threads | 14.7 | 13.8 halted |
| And Go has only six slots meanwhile | 18.2 | 13.8 |
| Threads go back to their cores before the halt ends | 10.1 | 9.2 |
| Sleeping goroutines fill the idle slots, so that only three threads mark | 11.5 | 9.0 beside requests |

Collections are no rarer than before. A leader still makes the most garbage, in Raft's copy of each entry.
