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
