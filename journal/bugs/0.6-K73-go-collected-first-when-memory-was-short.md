# A survivor that was short of memory collected garbage without halting

**Found by** the first timing of nodes of 2 GiB at the peak with a node dead, which release 0.6 had left out.

**How it showed.** From 17 s after the death on, each marking held requests up for 58 to 157 ms, and 7% of the run's calls were refused.

**Cause.** The survivors' tables grew, and Go's limit fell with them. A node had fixed the size at which it would halt and collect, so Go came first. Go marks beside the requests, which takes up to ten times as long.

**Fix.** A node compares its garbage with the limit each time that it looks, and leaves Go a wider margin.

**Still open.** The refusals remain, at 6.6% in a second run, probably because the replicas' budget fills. Such a node must also halt every 7 to 15 s, so its p99 misses 3 ms by far. [The journal](../collecting-in-turn.md#what-stands-in-the-way-with-little-memory) has what was tried.

**Test.** `machine.ACollectionComesBeforeGosOwnOnceTheTablesHaveTakenTheRoom`.
