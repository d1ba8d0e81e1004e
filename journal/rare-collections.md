# Rare collections

**Problem.** An aged node of 2 GiB made 640 bytes of garbage for each event, and had 150 MB of room for it. At the peak it collected every 1.3 s, for 20 to 30 ms.
With a node dead, nothing hides that. In a prototype, switching collections off took the p99 from 23.9 ms to 2.5.
Scanning a stack takes the loop or a front thread off its core, and the markers crowd the shared cores. [Making a collection cheaper](trading-cores.md) had gained a quarter at most.

## The room

The room was already sized for 40 s of garbage, but could take only a sixth of `--memory`, live data included. The counters' tables take about half of a bound of 2 GiB, so some 500 MB of it were never used.

**The room may now take a third of the bound, or nine tenths of what the tables and stacks leave if that is less.** It is worked out again after each collection, so it shrinks as the tables grow.
The collector's limit still follows the tables at once, so `--memory` is the same bound as before. The last tenth is kept clear because, at that limit, whoever allocates must give pages back, and replicas collect at the same moments.

**Cost.** A busy node whose tables aren't full holds more memory, which the page cache loses.

## Before the node is ready

The room used to start at 128 MiB or less. It grew under the first load, through four or five collections, while its pages were touched in the background.
Now a node touches its first room while it opens its folder, a forced collection hands that to the heap, and `/readyz` passes afterwards. Replicas don't wait for it, so no recovery is later.

How much? The rate of garbage isn't known yet.

| option | why not, or why |
| --- | --- |
| Always the most, as in the prototype | `velocity dev` on a laptop would take a sixth of the machine's memory before its first event |
| Only if `--memory` is given | `dev` gives it, and the Helm chart doesn't |
| What the last run had | one more file in the data folder, and nothing after a quiet night |
| **As much as the data folder holds, up to 4 GiB** | a node that has stored gigabytes is a real one. A new node grows as before, mostly while it catches up |

A node that stays quiet gives the room back after Go's periodic collections, and grows again under load.

**Two traps.** A room that follows the tables grows by a few megabytes after many a collection, and touching those would force a second collection each time. So growth of under an eighth isn't touched.
And the cleanup that reports a collection can miss one that follows another at once, so the forced one reports itself. Both were found by reading, and not seen.

## What those two gain

One restarted node took 100,000 events/s for 24 s, on four cores that it shared with the generator and other work. So the counts are certain, and the p99s only a hint. The builds ran in turn.

| | collections under load | most memory, MB | ready after, s | p99, ms |
| --- | --- | --- | --- | --- |
| 2 GiB, before | 10; 11; 12 | 1,270; 1,190; 1,280 | 0.2; 0.2; 0.6 | 95; 131; 91 |
| 2 GiB, after | 2; 2; 2 | 1,580; 1,600; 1,620 | 1.2; 1.4; 1.4 | 38; 31; 38 |
| 12 GiB, before | 3 | 3,210 | 0.2 | 135 |
| 12 GiB, after | 0 | 5,280 | 4.6 | 23 |

The larger room and the early touch weren't timed apart. After its first 4 s, the node of 2 GiB had collected 5 or 6 times before, so about half of the gain is each one's.

## Less garbage

Allocation profiles gave each part's bytes for an event. They are sampled, so small figures are rough.

| | before | after | load |
| --- | --- | --- | --- |
| **The router's notes.** A router kept half as many as it may have unread, and allocated the rest again after each backlog. It now keeps twice as many: up to 3 MB for each worker of a replica that has had such a backlog | 38 | under 5 | one node, 120,000/s |
| **Answers,** with their closures. One is reused once it has left the recent ones, if no command or other list can still advance it | 40; 37 | 3; 5 | three nodes, 30,000/s |
| **The shard log's spools.** A `sync.Pool` held 1 MiB for each slot of the scheduler, and collections emptied it. The process now keeps four | 27; 22 | none seen | the same |
| all that a node allocates | 802; 760 | 761; 755 | the same |
| | 585 | 551, without the answers | one node, 120,000/s |

So the three remove 5 to 10%, which the totals barely show, since the stream's steps vary as much. No gain in latency was measured.

Where invariants are checked, a spool is overwritten when it is released, and every other spare answer is never reused, so that a late use of it panics.
**That check has caught nothing, even with the rule removed:** with every answer called reusable, one seed of each kind still passed. By reading, only the list of logged answers can outlast the recent ones, and rarely.
A unit test covers the rule. A late call would also do no harm, since advancing an answer only sends what is due.

**Not reused** at that time. [Rows, a follower's entries and the fold's lists now are](less-garbage.md).

- **Commands,** about 20 bytes an event. The pool, each worker, the router, the judge and the list of what is being counted all keep one for different times, and a command that is reused too soon is a wrong count.
- **Held rows and Raft's copy of each entry,** about 300 bytes. A prototype kept those and the values in rings off the heap, which halved the collections. But nothing owned them there.
  Raft's library makes its own copy, and the counters keep rows until the stream has done them.
- **The fold's histories of copies,** about 90 bytes when 5% of requests are retries. They are the largest part that one owner could reuse.

## Patching the runtime, not shipped

An overlay of 60 lines on Go's runtime kept request goroutines on their threads during a collection, and spared them from helping it. With [jobs that give way](jobs-give-way.md) and two changes to notices and frames,
it gave 1.96 and 1.84 ms at 2 GiB. That proves the cause. But users must get the same program from `go install`, on any toolchain.
Without the overlay, the same changes gave 1.46 ms at 4 GiB, with a timer in place of the disk.

## Once in 100 seconds

With [less garbage](less-garbage.md), a follower at the peak makes about 42 MB a second, and a leader 65. Those figures are scaled up from a profile at 49,000 events/s. Four things kept collections frequent, or added to their harm.

| cause | change |
| --- | --- |
| The room was sized for 40 s of garbage | It is sized for 100 s, up to 4 GiB. Go collects every two minutes in any case |
| The benchmark's base is behind symbolic links, which didn't count as stored data. So its nodes began with the least room, and grew it under load | Links count |
| A collection came early by up to a quarter of the room. Go keeps only a tenth more than its next goal, so it could give the room's end back, to be faulted in again | It comes early by up to a twelfth |
| New room that is smaller than the old fits into the old, which has just been freed. So Go cleared gigabytes for nothing, and the new pages stayed untouched | Only a room that doubles is touched, and one of 4 GiB never grows for garbage |

The last two were found by reading the runtime. Taking new room also started a second collection at once, which the logs showed. It no longer does. None of these was timed by itself.

## How a collection holds requests up

Go's trace of five collections, on a node of six cores, showed these. Each took 25 to 33 ms.

| cause | size |
| --- | --- |
| Stopping the world, and getting each request goroutine back on a thread | 0.5 to 1.5 ms, twice |
| A goroutine waits in the queue of a marking thread that has no core. Go starts one for each idle slot, so about nine share two cores | 2 to 4 ms, once or twice |
| A worker that was off duty is woken for the backlog, and waits among them | 1 to 3 ms, several times |
| Go interrupts every goroutine about every 0.2 ms, until the last marking thread has had a turn | for 3 to 5 ms |
| Helping to mark | 0.2 ms for each goroutine |

All but the first last as long as the marking does, which takes about 40 ms of CPU. There are only 100,000 live objects, but slabs among them hold a batch and a piece for each frame of the last 15 s, with about ten pointers.

`4168df86` has trials, which took turns on one node of a busy machine. Each figure is the median time for which calls took over 3 ms, of 12 or 13 collections. With no collection it was 12 ms.

| trial | ms |
| --- | --- |
| as it is | 35 |
| jobs wait until it is over | 42 |
| and Go has 8 slots meanwhile | 49 |
| jobs wait, and all threads may use all cores; with 8 slots; with 6 | 40; 47; 62 |
| request threads wait too, so that six cores mark for 10 ms | 34 to 41 |

None gained. **What is left** is to mark less: one batch for each entry of the log, in place of one for each frame, would remove most of the pointers.

## Which cores collect

[Keeping ordinary threads off the second worker's core](displaced-workers.md) left the marking threads one core of six. At the peak, with a node dead, three collections then marked for 86, 156 and 198 ms, and their seconds had p99s of 74 to 128 ms.
On two cores such seconds had had 10 to 22.

Go gives no warning of a collection. So a node now starts each one itself, an eighth of the room early. With a sixteenth, Go still came first on a small node. It lets ordinary threads use all the jobs' cores until the marking is over. **That wasn't timed at the peak when this was written.**

More trials, in `43c70f90`, took turns on one calm node with a lighter load, whose marking threads had two cores anyway. Each turn of 0.6 s had one collection. These are the calls over 5 ms, in %, in two runs:

| no collection | as it is | jobs wait | and all cores for ordinary threads | jobs wait, and a thread that ends slices on time | jobs wait, and 8 slots |
| --- | --- | --- | --- | --- | --- |
| 0.4; 0.2 | 1.7; 1.3 | 2.5; 1.9 | 2.6; 2.1 | 2.8; 2.3 | 3.7; 2.9 |

In the first run the last three also woke no worker that was off duty, which by itself made it 4.7. So nothing else is prepared.

[A later entry](short-collections.md) marks less, and halts requests so that all cores can mark.
