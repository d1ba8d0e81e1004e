# Faults at the peak

**The aim** is every answer `ok`, a worst second of 3 ms and no gap over 10 ms, while a node fails at 165,000 events/s.

These are single runs on a quiet machine, with nodes of six cores and 2 GiB on one disk, and one busy Go client. The state was aged for 70 days at a fifth of the usual traffic, with 3 million cards.
Single faults struck the leader. The second build has the first half of [the changes to catching up](skimming.md#tracing-that-miss). Figures are the worst second's p99 in ms.

| | `ff748b1d` | with those changes | its longest gap |
| --- | --- | --- | --- |
| before any fault | 3.5 | 2.3 to 4.4 | |
| killed | 5.8 | 9.3 | |
| back after 20 s | 240 | 256 | 26 |
| paused for 7 s | 7.8 | 6.8 | |
| resumed | 238 | 127 | 26 |
| cut off for 4 s; reconnected | | 8.7; 6.6 | 8.9 |
| syncs slower by 100 ms for 4 s; afterwards | | 4.6; 11 | 13 |
| killed under a hot key | | 22 | 18 |
| a rolling restart | 12 | 110 | 19 |

Every answer was `ok`, and none was wrong. Every row misses 3 ms, as do some seconds with no fault. The floor's p99 was 1.1 to 1.6.

**A return costs far more than a loss.** The slow second comes when the node starts to skim. In a smaller run, 97% of such a stall was the wait for syncs, which took 20 ms on all three nodes at once.
A node that takes no requests writes at the disk's full speed, and here that is its peers' disk too. Nodes with their own disks should be spared, which wasn't measured.
The rolling restart got worse, probably because a restart now skims. A node that was paused for under 10 s no longer does.
[A later trace](returning.md) showed that this was the least of three causes.

**Higher rates.** At 500,000/s this state stored 262,000, and had fallen behind before the kill; the three cases before it had left it more to hold. Offered 1,000,000/s, both builds stored about 230,000.
The generator was itself a second late there, so those runs don't show what callers see at twice saturation.

**The final build** ran only at 16,000 events/s, on young state and a host that withheld two or three cores. Faults of 7 s, every 12 s for 150 s, left every answer `ok` on nodes of three cores, and the audit passed.
A killed node was ready 1.6 to 3.1 s after its start. Two rolling restarts of one-core nodes flagged nothing, so that known issue was neither reproduced nor explained.

## A slow disk

Slowing one process's share of a real disk takes privileges, and on one ext4 journal would slow the other nodes too. So a build with `-tags slowdisk` adds 100 ms to each sync, from one signal to the next. Its reads stay quick.

## Held frames without pointers

This wasn't built, for want of time. A heap profile at 50,000 events/s had about 25,000 live objects, since rows and batches are in slabs already.
A model with 80,000 such frames, which is 10 s of the peak, took 14 ms of CPU for a collection on a busy machine, and 0.8 with only the rows' slabs.
So it would shorten collections. It needs the id index and the stream to name a logged frame by a slab and an offset.
The garbage is mostly two copies of each row: the held one, and Raft's. So it is those that set how often a node collects, and taking them off the heap would need a count of the workers, folds and messages that still read them.
