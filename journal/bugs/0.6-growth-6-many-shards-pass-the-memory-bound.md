# Very many shards take a small node past its `--memory`

**Found by** the test of growth, in release 0.6.

**How it showed.** Three nodes of 256 MiB with 200 shards peaked at 510 to 552 MiB, at 300 events a second. With 128 shards the peak was 270, and with 8 it was 127.

**Cause.** Likely, from a heap profile: each replica has about 0.9 MB of buffers that are in no budget. `checkFit` counts only seats.

A profile with 200 shards found 170 to 200 MB of live heap, with 4 MB in the counters. No one thing had over a sixth of it: the log's spool and the workers had about 130 KB a seat each, and the rest was in some thirty queues and lists of spares.

**Options.** Shrinking the largest few would save under half. The node would still pass its bound, and each replica would have a budget of a few kilobytes for its rows. So we made the cost part of the plan.

**Fix.** Each seat but the first takes 1 MiB out of the counters' memory, and seats may take half of that memory. Each node says how many that makes. `init`, `shards`, and a drain or a removal go by the smallest node that stays.

**Cost.** Nodes of 512 MiB may have 115 seats, though 200 kept to the bound while they had no data. A cluster that already has more keeps them, and its counters get half their memory.

**Left.** A node that joins, or is started again with less memory, isn't refused. A node of release 0.6 names no limit.

**Tests.** `node.SeatsAndTheirCountersFitInANodesMemory` and `control.MoreShardsThanTheNodesCanServeAreRefused`. Neither measures a process.
