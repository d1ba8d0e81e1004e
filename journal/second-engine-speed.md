# The second engine's speed

The aim was 165,000 events/s for five minutes at a p99 of 2 ms, and 500,000 for a minute. The first pass missed both, and [the second](#the-second-pass) met the first. [Performance](../docs/performance.md) has the final runs.

Everything here ran on 32-vCPU virtual machines whose hosts had other tenants. The prototype's own p99 at 165,000 events/s was between 0.87 and 2.13 ms, depending on the host and the minute.
Most figures are single runs, and most changes were not timed one by one, so only large differences mean anything. A throwaway build timed each stage of an answer, and logged the page faults and switches of each long round of the loop.

## Where the time goes

At 165,000 events/s on a quiet host, in µs. The client's p50 was 1,010, and the prototype's 490 to 690.

| stage | p50 | p99 |
| --- | --- | --- |
| the generator is late | 40 | 340 |
| the call waits for its frame | 58 | 115 |
| from a frame's arrival until it is covered | 163 | 597 |
| until it is counted | 211 | 1,302 |
| until it is synced | 597 | 1,420 |
| of that, waking the log's thread, the disk, and back to the loop | 41, 299, 44 | 106, 597, 274 |
| the whole trip, as the client saw it | 844 | 1,689 |

The sync is the critical path. Against the prototype, about 0.1 ms is [the log's thread](write-ahead-log.md), 0.1 is batching, and 0.2 is a client that sleeps in Go's poller and checks its answers.

## What was changed

| finding | change | effect |
| --- | --- | --- |
| The next write began only after the last one's answers had left | It begins first | until synced, p50 710 to 774 µs before and 597 to 651 after, on different hosts |
| Long rounds of the loop had 80 to 170 page faults each, at about 25 µs a fault. Go gives pages back as its heap shrinks, and faults them in as it grows | The heap's room stays fixed for long, and new room is touched in the background | such rounds became rare in short runs |
| Rounds of 7 to 9 ms had one fault: a huge page. A fold's burst had used up the memory that was touched ahead | Jobs have a region of their own | no such round in the later samples |
| The gap between flushes grew with the round trip, to about 200 µs, and calls went through eight lanes | A fixed gap of 100 µs, and a lane for each 80,000 calls a second | gaps of 60, 100 and 200 µs couldn't be told apart by p99; 200 saved CPU. One lane can't read 500,000 answers a second. Large clusters weren't run again |
| Workers napped before they slept | They sleep at once | 15.9 µs an event against 18.1, and a p99 of 1.81 against 2.54, in one pair whose steal differed too. This reverses [the loop's entry](loop.md) |
| Two workers saturated at about 420,000 events/s | One for every two cores | 72% to 93% `ok` at 500,000, against 70% to 84%. Four gave 83% to 98%, and leave the stream no core |
| Timers on the loop took up to 20 ms, probably to drop 100,000 batches at once | 256 at a time | not timed by itself |
| Replicas do the same work, so they collected and streamed at the same moments, and a quorum hid nothing | Both moments are random | not timed by itself |

## Wrong guesses

- **That a forced collection would hand the touched pages to the heap.** It did, and Go then gave them back: it keeps memory in the ratio of the new goal to the last, and the last had been switched off. The collector's trace showed it. The touched chunk is now ordinary garbage.
- **That short runs said much.** 30 s with 3 million cards had a p99 of 1.71 ms and a p99.9 of 2.88, with two workers. Such a run hardly starts a recompute. With 30 million cards, two minutes had 5.5 ms on a slow host, and five minutes [ended in answers that weren't `ok`](runs.md).
- **That `SCHED_IDLE` for jobs would settle the tail.** The best run had it, and so did a poor one.

## Against the budget

An event on one node, in µs. The profile is of 165,000 events/s with 30 million cards on a busy host, where small frames and shared cores inflate every line.

| | budget | profile | what is in it |
| --- | --- | --- | --- |
| sockets, ids, write-ahead log | 2 | 6.2 | socket calls 1.7, ids 1, waking workers 0.7, the log's thread 0.7 |
| counting | 2.5 | 7.3 | [records](records.md) |
| shard log, stream, recompute, merging | 4.5 | 8.3 | [runs](runs.md) 7.3, the disk scheduler 1 |
| touching new memory, and the rest | | 2.4 | |
| all, at 500,000 events/s with the backlog paid | 9 | about 16 | and 670 bytes, against 500 |

At 169,000 events/s on nodes of five cores, a node that was killed and emptied served again after 11 s. 99.75% of the answers were `ok`, and the longest gap was 19 ms. That was one run on a busy machine.

## The second pass

Whole runs on different hosts couldn't be compared, so a throwaway build switched several options on and off at random, every 200 or 600 ms of one run, and kept a histogram for each side.
It also stamped every frame's stages in shared memory, so that the client could say what had held up each slow frame.

| option, at 165,000 events/s | p50, µs | p99, µs, in two quiet runs | kept |
| --- | --- | --- | --- |
| [asynchronous I/O](write-ahead-log.md) | −73, −84 | −192, −362 | yes |
| the loop polls for 150 µs | −100, −74 | −125, −154 | yes. This reverses the design's finding |
| the log's thread polls | −28, −22 | −77, +20 | no |
| a gap of 200 µs | +47, +57 | −49, +180 | no |
| `SCHED_IDLE` for jobs | −13, +9 | −40, +128 | no |
| a core for the loop; cores for the rest too | −12; −22 | +42, −42; −120, +2 | no |
| threads left untied, to spare them Go's preemption every 10 ms | +102 | +2,012, in one run | no |

Of the frames over 1.8 ms, four in five had waited mostly for the disk, and one in ten for the client to read the reply. Counting held up 1%.
**So the wrong guess was that CPU set the tail at the peak.** Pausing the background in half of the slices had even shown no effect, but that run was too short for merges and sealing. [The disk scheduler's entry](disk-scheduler.md) has the cure.

Other changes, none timed by itself in the product:

- Any worker thread takes any share, and another is woken only after 100 µs of work. Three wake-ups a frame had cost 1.8 µs an event.
- A worker prefetches in three overlapping stages, and hashes a row's keys before it branches on any. A benchmark of the workers gave 3.9 µs against 4.8 with three shares, and no gain with one.
- New memory is touched by stores. `MADV_POPULATE_WRITE` holds the address space's lock for the 7 ms of a huge page, and the Go heap's growth waits behind that. It is the likely cause of the rounds of 70 to 280 ms.
- A build with a profile was tried once, and its run hadn't begun after five minutes. The cause wasn't found.

| five minutes, 30 million cards | p99, ms | steal, s |
| --- | --- | --- |
| memory not touched beforehand; stopped after 105 s | 3.50 | 28 |
| all runs left in the page cache; 99.97% `ok` | 3.95 | 4.1 |
| batch writes dropped from it | 2.13 | 11.6 |
| with asynchronous I/O | 2.13 | 12.8 |
| with fewer merges | 1.85 | 5.3 |

The quiet host may explain all of the last step. The prototype's p99 was 0.8 to 1.1 ms around the last three. Steal of a tenth of a core is enough to push the p99 to 3 ms, since a request passes several threads that have no replica.

### What still misses

| µs an event at 500,000/s, with the backlog paid | budget | now | why |
| --- | --- | --- | --- |
| loop, sockets, ids, write-ahead log, the disk scheduler | 2 | 3.0 | a dozen id filters, Raft's copies, and page faults while the heap grows |
| counting | 2.5 | 5.0 | a flat profile. A sixth is waiting for memory, each share decodes and hashes every row, and a tenth to a quarter of frames are read again |
| stream, recompute, merging | 4.5 | 4.2 | |
| bytes | 500 | 456 | 630 over five minutes at the peak, with more merges and more padding |

So the three workers are 83% busy, and two thirds of the slow frames waited for values. After 25 s some requests are refused, in an earlier run because the streams were full. Not tried: working out a frame's keys once for all shares, and reading again only the rows that a later frame touched.

A read's p99 is 1.09 ms against 0.6, down from 2.6. Its median of 0.43 is about 0.1 in the generator and its gap, 0.07 to reach the loop, 0.2 until it is covered and counted behind the writes before it, and 0.14 back through Go's poller; those stages were timed on writes. The generator alone is 0.34 late at p99.
