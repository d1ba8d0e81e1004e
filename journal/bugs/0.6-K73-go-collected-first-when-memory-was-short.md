# A survivor that was short of memory refused calls at each collection

**Found by** the first timing of nodes of 2 GiB at the peak with a node dead, which release 0.6 had left out.

**How it showed.** From 17 s after the death on, each collection of garbage was followed by up to five seconds of refusals. They came to 7% of the run's calls.

**Cause.** The survivors' tables grew, and Go's limit fell with them. A node had fixed the size at which it would halt and collect, so Go came first. Go marks beside the requests, which took 58 to 157 ms in place of 15.

**Fix.** A node compares its garbage with the limit each time that it looks.

**Still open.** Such a node must halt every 7 to 15 s, and no replica hides that, so its p99 misses 3 ms. [The journal](../collecting-in-turn.md#what-stands-in-the-way-with-little-memory) has what was tried.

**Test.** `machine.ACollectionComesBeforeGosOwnOnceTheTablesHaveTakenTheRoom`.
