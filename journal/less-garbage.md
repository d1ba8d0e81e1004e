# Less garbage

**Problem.** At the peak each node made 110 to 120 MB of garbage a second. In a run of three minutes with a node killed, the seconds with a collection had a median p99 of 10.3 ms, against 3.2.
[The heap's room](rare-collections.md) can't grow on a node of 2 GiB, so only less garbage makes its collections rarer. The aim was under 200 bytes an event. **It was missed: a follower makes about 275, and a leader 430.**

## What each change gains

Three nodes of 2 GiB and the generator shared four cores of a crowded machine. One Go client sent 20,000 events a second, with attacks on top, in frames of 9 or 10.
The figures cover 30 s, with a recompute every 10 s. Bytes are the runtime's own total, for each event. Each row adds a change to the one before, and has one run unless it lists more.

| | leader; followers, bytes | mean CPU of a node, µs |
| --- | --- | --- |
| before | 692; 685, 684 / 684; 678, 679 / 707; 683, 693 | 30.2 / 28.7 / 28.9 |
| a follower reuses its entries | 703; 542, 548 | 30.4 |
| held rows are reused | 591; 432, 435 | 31.0 |
| the indexes of runs and segments grow off the heap | 543; 394, 390 | 28.8 |
| a fold reuses its lists, and makes no needless proofs | 439; 290, 285 | 29.1 |
| an answer reuses the room of its values | 434; 278, 279 / 429; 272, 268 / 437; 268, 275 | 28.8 / 28.5 / 28.9 |
| 1,000 HTTP callers at 12,000/s, in frames of 3: before | 1,120; 1,093, 1,113 | 58.6 |
| the same, after all five | 770; 600, 608 | 57.6 |

CPU includes polling, and didn't change by more than it varies. **No latency was measured,** nor any run at the peak.
The last change gains only about 10 bytes, of the 25 to 30 that values took. Stalls on those cores used up the spare answers, and each new one needs new room.

## Entries

Protocol Buffers copies each entry out of its message. A follower now takes that field out itself, and copies it into a reused buffer.
The Raft group owns the buffer. It reuses one if the machine has released it, it has left the tail, and it was never sent. A replica releases an entry only if it held all its frames already.

**The leader's copy stayed** until [a second pass](#a-second-pass), at about 140 bytes. Raft's library clones each proposal, and other threads encode the clone for an unknown time.
Proposing an empty entry and filling it afterwards would avoid the clone, but the library's flow control counts the bytes at once. That wasn't tried.

**Cost.** Buffers have sizes that are powers of two. An entry that the counters keep, as in a catch-up, may so take up to twice its size.

## Held rows

Rows stay for 15 s or more, and are read by the orderer, answers, commands, the id index, the stream and jobs.

| option | why not, or why |
| --- | --- |
| Count references to each chunk | six holders on three kinds of thread, and one that is forgotten is a wrong count |
| Have the counters go over to the entry's copy | the id index reads a batch on another thread, and the held copy would still have as many readers |
| Keep chunks off the heap | a chunk in doubt would be a leak, and not just garbage |
| **One owner on the loop, which goes by the log's position** | nearly every reader already ends in the log's order. For the others it leaves the chunks to the collector |

The counters' `rowStore` is that owner, and its comment lists the readers. Two rare ones now copy their rows: a verdict that waits for a look-up, and a batch that is requeued.
A job that takes the tail abandons all chunks. The exception is the correction that may follow each recompute, which borrows them.

Spare buffers lie in a `sync.Pool`, so they go after two collections, and need no limit of their own. They aren't cleared, and neither is garbage.

## How the reuse is checked

Where invariants are checked, a buffer is overwritten when it is released. The counters' own tests recycle as early as a replica may.

| planted flaw | caught by |
| --- | --- |
| an entry is reused though the counters keep its rows | the simulator |
| rows are reused before the stream has done them | the simulator, as a value that is too low |
| rows are reused while the id index has them | the counters' random test |
| rows are reused under a job that has the tail, or under a correction | only tests that were written for it |

The random test missed the last two, since a job would have to outlast a step of the stream and the index's 15 s. No test stages an answer that is read again so late, or a correction's loan from end to end.

## What is left

**About 1,200 bytes for each frame,** by profiles with small frames: its command, its place in the tracker and in the past, its batch, its write, and two pieces. So quiet callers gain least.
Each has readers of its own, which end at different times. A tenth is queues that are cut at the front and grow at the back, which could simply be mended.
Retries' verdicts and histories take about 40 bytes an event, and jobs' footers and buffers about 30.

**A collection is no shorter.** Forced ones marked for 20 and 22 ms before, and 18 and 19 after. With the 1,000 callers they took 34 and 42, and then 44 and 46. Those times include waits for a core.
The live heap was 107 to 120 MB before, and 119 to 124 after, with the spare buffers.

**Wrong guess.** That the stacks of 1,000 connections' goroutines matter. A node with its share of 1,000 HTTP callers had 49 goroutines and 3 MB of stacks, since the fronts poll the sockets.
The rows have no pointers, so what a collection follows is probably those same objects of each frame. That wasn't profiled.

**A node with free memory may collect as often as before.** Its room is sized for 40 s of garbage, so less garbage gives it a smaller room.
Only a node whose bound limits the room, or whose first room was larger, collects more seldom. A longer time would now cost no more memory than before, and wasn't tried.

## A second pass

With 1,000 TLS callers at the peak, frames have about 11 rows. An allocation profile of 24 s there gave a follower's bytes for each event. It is sampled, and the leader's entries were already reused.

| source | bytes | now |
| --- | --- | --- |
| the leader's copy of each entry | about 145, in a run at a fifth of that rate | reused; see below |
| the tracker's frames | 14 | reused once no queue and no answer has them |
| chunks of queues, which come and go in bursts | 13 | a queue keeps 16 spare chunks and an eighth more, in place of one |
| lists of verdicts | 10 | the workers' pool lends them until the command is complete |
| the recompute's list of frames, as it grew | 8 | sized at once |
| slices that were cut at the front and grew at the back | 7 | queues |
| Go's TLS, which allocates 24 bytes in each read | 24 | left. Avoiding it needs the library's private fields, or a parser of its records |
| commands, batches and held writes | 40 | left. Each has five or more holders on three kinds of thread |
| retries' chains and changes | 22 | left |
| all else | 63 | left |

**The leader's copy.** The leader proposes a hollow entry, and puts the data into the library's clone before anything reads it. The library then counts no bytes for it in a member's flow control.
So the leader counts those, and lets the library clone again while they pass a quarter of what a member may have unanswered. A message now says when it has been encoded, so an entry that was sent can be reused too.

The leader made 464 bytes an event against its followers' 320 before that, at 31,000 events/s. Afterwards it made 219 against 201 and 236, at the peak.
With all these changes and a node dead, the survivors made 173 to 186 in two runs at the peak, stalls included. No run compares the other changes alone.
