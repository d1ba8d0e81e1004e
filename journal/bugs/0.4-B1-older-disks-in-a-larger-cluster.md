# Older disks passed after a reboot, though other nodes could have told

**Found by** reasoning for an earlier release, and shown on real processes: `ok` 5 for 25 events. **Fixed in part.**

**Cause.** Only a shard's own nodes knew how far its logs were.

**Fix.** [Observers](../observers.md), once the upgrade is finished. That entry has the cost, and what is left. One that returns after the resume [has the loss flagged](../late-observers.md).

**Tests.** `sim.RuleANodeOutsideTheShardFindsOutOlderDisks` fails without the wait. `sim.LimitOlderDisksAfterARebootThatNoPeerSaw` and `sim.OlderDisksWaitForAnObserverThatStaysDown` (a known bug [until 0.6](../waiting-for-observers.md)) show the rest.

**Once the resumed nodes are gone.** Each node kept its own list of eight resumes, so a late observer went unheard if all three had been emptied, drained, or rebooted nine times.
The list is now [in the shard's state](../two-histories.md), and a node whose replicas have left still asks its observers. No clock dates a word any more, and none is replaced before its loss is recorded.
All three cases of `sim.ALateObserverIsHeardWhateverBecameOfTheResumedNodes` failed before.

Nobody asked if they were all removed, or both drained and emptied. An observer now sends a former node's word to the shard's present seats until one has judged it, and only then forgets a removed node.
On seven real nodes, with all three removed, `ok` 2 for 10 became `stale`. Without the snapshots nothing was flagged. That test's fourth case was an expected failure before.

At first the seat logged a shortfall, and a drained node's own report then made a second loss. Both now send the same request.

**Left,** from reading. Words of the control shard, or of one that has retired, aren't passed on.
