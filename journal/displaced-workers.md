# Who displaces a worker

**Problem.** With 1,000 TLS callers at the peak, the median second's p99 rose from 2.4 ms to 4 within a minute. In a timeline, half of the slow rows waited for counting.
The three nodes' workers were displaced in mid-turn for 108 ms a second in a calm run, and for 738 in a bad one.

A node of six cores gave four to the loop, two front threads and the first worker. The second worker shared the other two with all other threads.
Every frame needs every share of the keys, and an idle worker also sends replies for the front threads. So a displaced one holds up both.

## The cause

**Wrong guess: that the jobs displace it.** In 10 s of the scheduler's trace, on one node of four cores, a worker that had lost its core waited 164 ms for ordinary threads, 53 for another worker, and under 15 for jobs.

Jobs yield about every 100 µs. Ordinary threads run whatever goroutine is ready, and never yield. We had given them slices of 150 µs, but the kernel ends a slice only at its tick or at a wake-up: two such threads on one core took turns of 4 ms.
Ordinary threads ran for over 1 ms at a stretch 22 times a second, for 57 ms of each second. By the code, the longest is the shard log's append, which compresses for about 5 ms, ten times a second.

## Decision

- **The second worker gets one of the jobs' two cores, and ordinary threads keep to the other.** Jobs still use both, so they have as much time as before. The worker gives the core back if the loop or a front thread lacks one.
- **An append yields after each piece of 64 KiB,** and so does a large write to the page cache.
- **A tied goroutine yields only while its thread's queue is empty.** See below.

Variants took turns every 0.6 s within each run, with 1,000 Go callers. The code is in `9b9fe20e`. Each cell has the share of calls over 2 ms, and the p99 in ms.

| | all keys counted, 90 s | [two of three](two-of-three.md), 34 s | the same with a node dead, 70 s |
| --- | --- | --- | --- |
| before | 2.9%, 4.00 | 3.5%, 3.08 | 7.4%, over 20 |
| both changes to yields | 2.6%, 3.78 | 2.7%, 2.60 | 1.3%, 2.16 |
| and jobs sleep while a worker on their core has work | 2.3%, 3.24 | 2.7%, 2.84 | 1.6%, 2.36 |
| and the worker's own core | 2.0%, 2.74 | 1.6%, 2.26 | 1.7%, 2.52 |

The first row's last cell probably includes a stall at the end of the run. The median turns there had 2.36, 1.82, 1.88 and 1.84.
With 1,000 HTTPS callers, the own core by itself took the p99 from 3.54 to 3.19, and with longer gaps between frames from 2.25 to 2.02. A request's wait in its socket fell from 0.90 to 0.31 at p99.
The append's yields by themselves took the calls over 2 ms from 18.7% to 15.8%, and with a node dead from 5.0% to 3.3%. The median turn didn't change, so that may be noise.

**Cost.** Collections of garbage had one core left, and became [several times worse](rare-collections.md#which-cores-collect). They now get both.

## What lost

| trial | result |
| --- | --- |
| Jobs sleep while a worker on their core has work | no clear gain, above |
| A thread that wakes every 250 µs on each shared core, so that slices end on time | calls over 2 ms went from 15.8% to 19.0%, and from 3.3% to 5.0% with a node dead |
| A worker without a core sleeps, and doesn't poll | 15.3%, and 5.8% |
| On top of the own core: jobs keep off it too; jobs sleep while the worker has work; no help from workers off duty | in a later run of `43c70f90`'s variants, each had 8.0 to 9.9% of calls over 2 ms, against 9.1% |
| The idle loop takes shares of the keys | 2.33 against 3.54, but 2.97 against 2.25 with the longer gaps. A long turn would also stop the protocol |
| No second worker: the loop and the front threads take shares | 3.93 against 2.25 |

## Yields that cost a core

A [tied goroutine](own-cores.md#threads-that-arent-locked) yields every few milliseconds, so that Go doesn't interrupt it. On a crowded node the loop came back on another thread about three times a second, and each front thread once in two seconds.
The loop then lost 1 to 2 ms on average, and up to 11.

Go's trace showed why. A goroutine that the loop wakes goes into the loop's own queue, until another thread takes it. Those threads wait on the crowded cores. So at the next yield the loop's thread ran that goroutine, and the loop waited to be taken.

The runtime tells locks whether that queue is empty, by a function that it keeps for other users too. The yield now waits for that, for up to 9 ms in all.
In turns on a less crowded node, yields that moved a goroutine and took over 0.5 ms fell from 14 to 2, and all such moves from 54 to 32. The rest come from timers and Go's global queue.
