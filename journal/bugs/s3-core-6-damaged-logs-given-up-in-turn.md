# s3-core-6: damaged replicas gave up their logs one after the other

**Found by** a tester of the core, on real processes. The last release does it too.

**How it showed.** Two logs each had one old flipped bit, and the third node was down. An export found both, and 5 to 15 s later the shard was down. With a flipped bit on all three, `status` asked for `accept-risk` twice, and a card with 12,000 events then read `ok` 0.

**Cause.** A damaged replica that had led for 5 s took it that the others needed what it couldn't read, and gave up its whole log. That helps nobody: they still lack the entry, and now the rest too.
Two damaged replicas also passed the lead to and fro so quickly that each seemed to have kept it.

**Fix.** The 5 s are gone. A log that still opens is given up only when the shard can spare it. That also holds for a replica that isn't serving, and for one that closes its files for another reason, which both gave it up at once.

- A damaged leader passes the lead to a sound peer. It passes it to any peer only if it is about to leave, or can't read what a member needs.
- It first sends the entries before the damage. So leaders that take turns rebuild a copy entry by entry, with no new message. Without this, damage in the same 256 KiB stopped both.
- Damaged replicas in a bare majority stay ready, or a balancer would have no node left.

**What was left.** If two logs were damaged in the same entry, the third could leave although it had the only copy.
A damaged file is now [mended in place](../rebuilding-by-copy.md#mending), so no log is given up for it (`sim.TheOnlyCopyOfAnEntryIsKeptBesideTwoDamagedOnes`).

**Cost.** If the only log that is left after an accepted risk is damaged, the shard stays down until an operator empties that folder too. Before, it dropped that log by itself.

**Tests.** In `sim`: `TwoDamagedLogsServeForAsLongAsTheThirdNodeIsDown`, `LogsThatAreAllDamagedInDifferentEntriesAreRebuiltFromEachOther` and `APassingFaultDoesNotCostADamagedLogThatCannotBeSpared` failed before.
The first passed on the old code until it looked at who leads, since the simulator's passing of the lead is slower than a tick.
