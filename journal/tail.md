# Where the tail is

**Problem.** [The burst](burst.md) had a p99 of 28 ms, the wide feature file had gone from 1.3 to 4.5, and nobody had traced the stalls of 20 to 340 ms. Two rounds of guessing hadn't found the causes.

## The instrument

A build with the tag `timeline` notes when each frame passes each stage, in every process. It also notes each write to the disk, each collection, and each turn of a thread over 0.5 ms with its CPU time, faults and switches.
`testing/tail` joins those by the frame's id, and follows the replica whose reply ended the frame. The first run showed that **a stall of one replica hardly matters. The tail is what happens in the caller, or on all replicas at once.**

All figures are single runs of such a build, without a profile, on a quiet machine, in ms. A star marks over a tenth of a core of steal.

## Causes found

| seen | cause | fix | its own gain |
| --- | --- | --- | --- |
| The wide file: 17% of rows slow in the client's queue, or on their way back | A client used one lane for each 80,000 calls a second, whatever a reply cost | Lanes follow their measured work | p99 6.08 to 1.64 |
| Counting behind for 300 ms, with workers displaced | After any gap of 4 ms in their work, the loop and workers gave up their cores. Until the next review, up to 100 ms later, all were then confined to the two shared ones | They keep their cores until that review | p99.9 56* to 17*, below |
| The same, once in 15 s | The heap's room was random, but its cap cut that off. So busy replicas had the same room and garbage, and collected together | The random part comes after the cap | not timed alone |
| All loops in turns of 0.6 to 1.3 ms at once, ten times a second | The frames of one write of the log fall due together, and were forgotten 512 at a time | 16 at a time; entries are applied for 25 µs, from 100 | the second halved the long turns |
| The burst: the client's lanes in long turns for a quarter of the time | The generator gave each of several clients only one lane | Two, and a busy one is passed over | not timed alone |
| Senders 6.4 ms late at p99 | The kernel woke other threads on their cores | They get cores of their own | 6.4* to 2.8* |
| Stalls of 4 ms in the generator, on whole seconds | Its own bookkeeping | That yields | not timed alone |
| Syncs of 5 to 10 ms on all nodes, five seconds into each burst | Probably the three heaps' new room, some GB each, being touched. The stall comes with the files in RAM too | It is touched at 2 GB/s at most | not timed alone |

Together, the second and third took the p99.9 of counting in the burst from 25 and 38* to between 2 and 7. The second is probably the stall of 70 to 340 ms too, but those runs had no timeline.
The checker's 1,024 ledgers also outgrew their room at about the same moment, by 40%. They now start with enough.

## Trials

`7c8a53dd`, "Try changes to the tail, each behind a letter in X", has them all. The burst ran for 12 s on seven cores a node, and one client for 6 s at the peak, with reads. Each row from the fourth changes the third.

| | burst: p50, p99, the median second's p99 | one client: p99 of writes, of reads |
| --- | --- | --- |
| with the first three fixes | 2.48*, 10.4, 5.9 | 1.81, 1.21 |
| **and own cores for the senders** | 1.68*, 6.5, 4.2 | 2.08, 1.40 |
| **and slices of 150 µs for ordinary threads** | 1.66*, 9.8, 3.5 | 1.58, 0.99 |
| at most two steps of the disk as one | 1.53*, 15.0, 3.4 | |
| a gentler pace for a backlog of steps | 1.77, 7.0, 3.6 | |
| no `goyield` | 1.53*, 7.6, 2.9 | 1.63, 0.95 |
| six cores a node, so three workers | 1.98*, 23.6, 9.6 | |
| no own cores or short slices anywhere | 1.94*, 17.8, 5.2 | 2.03, 1.53, without `goyield` too |

The median second leaves out the generator's lateness. So own cores pay. Steps were nearly all single anyway, so neither change to them was kept.
Sending writes once 24 have gathered took one client's p99 from 1.53 to 1.36, for 1.4 µs an event on each node. It would give the burst half as many frames again, so the limit is 32.

## Wrong guesses

- **That too few workers were on duty.** Adding one at 35% in place of 80% changed nothing: 8.3 and 6.1 against 6.6 and 5.8 for the wide file.
- **That the loops' long turns were Raft's.** A follower answered each of a hundred appends after one write, and now answers once. The long turns stayed.
- **That allocating the heap's new room in one piece locks the heap for long.** A small program stalled no more for one piece of 4 GB than for pieces of 64 MB.

## The last runs

`005140eb` ran on a host that was starved for most of the time, so these settle little. No answer was wrong.

| case | p50 | p99 | p99.9 | `ok` | steal, cores |
| --- | --- | --- | --- | --- | --- |
| the burst for 17 s, with a timeline | 2.24 | 10.8 | 16.5 | all | 1.10 |
| the same, if goroutines that rest lose their cores again | 1.53 | 22.1 | 55.8 | all | 0.25 |
| the burst for 60 s, with the profile | 1.71 | missed | missed | 96.3% | 1.05 |
| the peak for the next 60 s | 1.53 | missed | missed | 97.8% | 3.39 |
| one client with reads, twice | 1.85; 0.91 | 9.34; 2.02 | 13.4; 5.8 | all | 2.43; 0.09 |
| one client, twice | 14.7; 0.96 | missed; 2.73 | missed; 4.5 | 88.8%; all | 11.6; 0.20 |
| the wide file | 0.94 | 1.62 | 2.2 | all | 0.01 |
| one node of 16 cores, offered 1,000,000/s | missed | missed | missed | 0.07% | 7.04 |

The long burst's first 51 seconds had p99s of 2.3 to 25, and seven of its last eight had answers that weren't `ok`. Its stream was pressed during both minutes, so that may be the cause as well as the steal.
During the trials, one node of 16 cores had stored 1,003,000/s for 8 s, all `ok`, with a p50 of 2.3, a p99 of 10.4 and a p99.9 of 23.

## Left, largest first

- **The sync alone takes 3 ms at p99.** Three nodes share one disk, which takes about 9,500 writes a second. A frame waits for the write in progress, and then for its own.
- **The busiest loop is in rounds for over 90% of the time,** at 16,000 frames a second with a timeline. So it also sees the end of each write late. In profiles at lower rates, about 40% of its work was system calls.
- **The generator takes 6.8 of its ten cores,** and its senders are 2.3 to 4 ms late at p99.
- **Ids are judged on one thread, at 0.71 to 0.79 µs an event in the burst.** That would cap a node near 1,300,000 or 1,400,000/s. About a third goes to ids that come again. It must be divided by id.
- **The stall five seconds into a burst was still there** in the first of the runs above. So touching more slowly has shown no gain, and that cause is unproved.
- `goyield` gained nothing for one client or the burst. It stays because it wasn't timed alone for front threads, and the generator's polling lanes use it.
