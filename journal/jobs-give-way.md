# Jobs give way

**Problem.** With a node dead, on aged state, 1,000 callers at 165,000 events/s had a p99 of 10 to 24 ms, where the target is 2. With only two replicas left, neither hides the other's stall.

**How it was found.** A prototype had a switch for each suspected cause, and noted what each slow request had met. A node of six cores gives four to the loop, two front threads and the first worker.
The other two workers shared the last two cores with every job and the collector's markers. They waited there behind jobs while they held their shares of the keys, and every frame needs every share.
The pressed stream ran at ordinary priority, and some jobs' steps lasted up to 2.3 ms in place of 100 µs. [The collector](rare-collections.md) was the other cause.

## Decision

- **Every job thread is in the batch class at nice 6,** which is a quarter of a worker's weight. That includes the pressed stream, which keeps its extra threads and doesn't rest for the loop.
  The 6 is added to the process's own niceness. It needs no privilege, and job threads never run anything else, so none has to be raised again.
- **The two longest steps are shorter.** A fold judged 256 copies in a step, though a copy costs about ten times as much as a new row; it now judges 32.
  Packing a block of the log and checking it were one step each; both now yield every 128 rows. An entry can hold more than a step, so the codec itself counts the rows.
- **At most one worker is on duty without a core of its own.** The allotter says how many cores are left for the extra workers, so they all come on duty at once where cores are free.
  One that is off duty still helps after 1 ms of backlog. A process that gives out no cores has no such limit, and it gives way while those on duty are all full.

## What it gains

The prototype's figures are p99s in ms, from three nodes of six cores, in single runs of 6 to 21 s.

| | before | after |
| --- | --- | --- |
| nice 6, a low pressed stream and the fold's step, with a node dead on aged state | 23.6; 5.4 | 4.0; 3.2 |
| those and one notice for each sync, in turns, with the moment of death | 16; 33; 73 on a starved host | 5.4; 6.6; 17 |
| the same two, on young state at 330,000/s | | no gain |

**The first version lost on a starved host.** Nice 6 and a strict limit on workers ran in turn with the code before, with 1,000 callers at the peak, 2 GiB, a tenth of the aged history and a node killed.
The host withheld 2.2 to 3.1 cores, so the survivors were overloaded and the runs have no p99.

| | before | the first version |
| --- | --- | --- |
| `ok`, %; the rest were refused | 84.2; 87.4; 87.5 | 79.0; 85.0; 84.5 |
| p50, ms | 29; 18; 22 | 22; 16; 17 |
| the longest call, ms | 285; 515; 321 | 628; 630; 606 |
| the longest gap between answers, ms | 41; 136; 151 | 35; 47; 29 |
| a burst of 500,000/s for 40 s, with 7 cores of steal: `ok`, % | 72.3 | 76.1 |
| the peak afterwards: p99, ms | 10.7 | 9.5 |

Calls of just over 0.5 s are what a replica's bound on its workers' backlog allows, so I took the limit on workers for the cause. It now gives way once the load is more than those on duty can do.
The pressed stream's lower weight was the other suspect. A local overload couldn't tell them apart: it was bound by a shared disk, and runs of one build differed fourfold.

**The final version misses the target.** The same case ran for 15 s with 0.15 to 0.44 cores of steal, with [the larger heap](rare-collections.md) too, and every answer was `ok`.
Its p99 was 12.7 and 13.3 ms. With the pressed stream at ordinary weight it was 8.8 and 17.5, so that choice showed no difference, and rests on the prototype alone.
The code before didn't run beside them, so the prototype's gain is unconfirmed. The starved case wasn't repeated either, so the lifted limit is untimed.

## On crowded cores

[Nice 19 once stopped whole nodes](bugs/K69-starved-threads-stopped-the-node.md), since a collection waits for every thread. So that test was repeated.
Five nodes of 160 MiB with five shards shared four cores with four busy processes and the generator, at 25,000 events/s for 30 s. Two nodes were killed and restarted, one was paused, and a feature was added.
The builds ran in turn, three times each, and no answer was wrong. Other work shared the machine.

| | `unknown` | all serving and nothing to deliver, s after the load | one node stood still for collections, s | the longest stop, ms |
| --- | --- | --- | --- | --- |
| not niced | 1,200; 2,800; 3,200 | 4.3; 5.5; 3.7 | 0.9; 1.5; 1.7 | 40; 45; 52 |
| nice 6 | 7,000; 4,800; 3,900 | 5.1; 5.2; 5.4 | 1.7; 1.7; 1.5 | 99; 58; 47 |
| and the larger heap | 9,000; 4,100; 6,900 | 5.3; 8.8; 6.1 | 1.1; 1.4; 1.5 | 57; 81; 44 |
| nice 19, in the earlier test | 117,000 | not after 90 | 23 | 830 |

So nice 6 lengthens the longest stop, by up to twice, and recovery by a second or so. It also left more events `unknown`, and answered more `ok` (8,600 to 19,700, against 8,200 to 13,500).
This repeat left far fewer events to deliver than the earlier test did, so it is the milder one.

## What lost in the prototype

| trial | result |
| --- | --- |
| One kind of thread: front threads that also count | tied at the peak, and collapsed above it |
| Lending the front threads' cores to jobs between polls | 5.4 ms against 4.2 |
| Jobs in the idle class | writes were refused |
| One shared core in place of two | writes were refused |
| Eight slots in Go's scheduler | no gain |
| io_uring for the sockets | saved about 1 µs of 10 |

A process of its own for background work wasn't tried: much of the garbage and the crowding would stay.
