# With a node dead, each collection of garbage made a slow second

**Found by** the benchmark of release 0.6, and listed in its known issues.

**How it showed.** At the peak with 1,000 callers and a node dead, a second had a p99 of about 40 ms every minute or two.

**Cause.** A node halted to collect whenever its room was full or two minutes had passed. It knew neither whether its shards had a spare, nor when its peers would halt.

**Fix.** Nodes [take turns](../collecting-in-turn.md), and one that is needed puts its collection off until its heap has a third of `--memory`. They also make [less garbage](../less-garbage.md#a-second-pass).

**Cost.** A survivor holds more memory, which its page cache loses. **An outage that outlasts that room still has slow seconds:** at the peak, each GiB of room lasts about 35 s.

**Tests.** `machine.ReplicasNeverCollectTogetherAndKeepToTheirBound`, `machine.GoCollectsNothingByItselfWhileTheProcessIsNeeded` and `node.NodesThatShareAShardHaveDifferentTurnsInAShortRound`.
