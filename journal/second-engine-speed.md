# The second engine's speed

The aim was 165,000 events/s for five minutes at a p99 of 2 ms, and 500,000 for a minute. Both are missed; [performance](../docs/performance.md) has the final runs.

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

## Not tried

Reusing run files instead of freeing them, since [discards disturb the sync](disk-scheduler.md). Building with a profile. Fewer objects for each frame: a collection marks for 20 to 60 ms, on every idle core.
Single rounds of 70 to 280 ms were seen on one node in a long run, and not explained.
