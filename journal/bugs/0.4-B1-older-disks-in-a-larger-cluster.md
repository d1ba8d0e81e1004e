# Older disks passed after a reboot, though other nodes could have told

**Found by** reasoning in an earlier round, and shown on real processes: `ok` 5 for 25 events. **Fixed in part.**

**Cause.** Only a shard's own nodes knew how far its logs were.

**Fix.** [Observers](../observers.md), once the upgrade is finished. That entry has the cost, and what is left. One that returns after the resume [has the loss flagged](../late-observers.md).

**Tests.** `sim.RuleANodeOutsideTheShardFindsOutOlderDisks` fails without the wait. `sim.KnownBugOlderDisksAfterARebootThatNoPeerSaw` and `sim.KnownBugOlderDisksAfterARebootWhoseObserversStayDown` show the rest.
