# Two messages blamed the wrong cause

**Found by** the tests of the operator's tools, as leads.

**`erase`.** With one event dated 59 s ahead, the command took 62 s on a healthy node, and said "Waiting for every shard". The wait is right: the tombstone must cover that event, and the caller's next one must count. The note now names that cause first, and the shards last.

**`backtest`.** An exported row that has an identifier but not its network was said to come from before the network was declared. A lean log also drops a derived field while it keeps the identifier. The row doesn't show which it was, so the message names both.

**Tests.** Only words changed, so none was added. The first was seen on the real programs, and the second by reading the code.
