# `init` on emptied nodes counts from zero

**Found by** an earlier release's test of operators' mistakes. **Fixed for members that are running, and [by a note](../second-init.md) for the rest.**

**Cause.** Take two histories. In one, a cluster is emptied on purpose and made again, as for a restore. In the other, the nodes in `--peers` lose their disks while later members are down.
Those nodes have the same flags, folders and answers in both, and the first must found a cluster.

| evidence | outcome |
| --- | --- |
| The witness still names the former cluster | The same in both histories, and gone after a reboot. Refusing would stop every cluster from being made again |
| The secret or the credentials | Both are kept for a restore, and are often mounted read-only |
| The later members | They are down. Once one calls, the second cluster stops answering, as before |
| Flag a new cluster's values for their windows | It would be right here, and an outage for every cluster that is really new |

Any rule that refuses in the second history refuses in the first, so no fix exists within the nodes. What could tell the two apart is outside the nodes, such as a record of the cluster's id that `init` is given.

**What could be fixed.** `init` also raced the call of a member that was running. Started beside three emptied nodes on one machine, it said "Founded a new cluster" in 1 run of 12, though the call still came in time to stop that.
It now waits until every node has run for 2 s. `velocity dev` has made all its nodes, and doesn't wait.

**Cost.** Up to 2 s, once.

**Tests.** `admin.InitLeavesRunningMembersTimeToCall` failed before. `sim.LimitEmptiedNodesThatAreToldToFoundMakeASecondCluster` shows that the nodes alone can't tell.
