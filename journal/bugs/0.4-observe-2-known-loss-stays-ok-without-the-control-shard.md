# A known loss stayed `ok` without the control shard

**Found by** the test of observers. Counts were `ok` 2 for 10 events while the control shard waited, and for good after a rolling restart.

**Cause.** The finding was only a request to the control shard, from RAM.

**Fix.** The shard logs it, and answers `unavailable` until the map has the loss. [The decision](../short-resumes.md) has the cost.

**Test.** `sim.ALateLossNeedsNoControlShardToEndOKValues` fails without it.
