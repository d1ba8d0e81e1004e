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

## Patching the runtime, not shipped

An overlay of 60 lines on Go's runtime kept request goroutines on their threads during a collection, and spared them from helping it. With [jobs that give way](jobs-give-way.md) and two changes to notices and frames,
it gave 1.96 and 1.84 ms at 2 GiB. That proves the cause. But users must get the same program from `go install`, on any toolchain.
Without the overlay, the same changes gave 1.46 ms at 4 GiB, with a timer in place of the disk.
