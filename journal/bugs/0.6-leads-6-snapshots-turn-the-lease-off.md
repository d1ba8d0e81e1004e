# A return on snapshots turned the lease off in both regions

**Found by** the test of leads from reading.

**How it showed.** London returned on snapshots from before its lease. Neither region named the lease any more, and nothing warned. After a later forced promotion, London said `ok` 1 for a card with 6 events.

**Cause.** Only the map had the lease. The next round wrote the older table over the backup's, and the standby copied that.

**Fix.** A cluster has *forgotten* a lease if that was turned on during one of the cluster's breaks, and the map has no later word. The backup and the standby both keep such a lease, and `backup` or `restore` gives it back with a warning. Turning a lease off now leaves its time in the map, which is that later word. Until the lease is back, the lookout doesn't vouch that no standby was promoted.

| option | outcome |
| --- | --- |
| The later time always wins | Release 0.6 turns a lease off by clearing it, which looks like one that never was. The backup would turn it on again, and the cluster would refuse events |
| Keep it only when the round finds a rollback | An idle cluster's logs and map version can look the same after its snapshots, so the round may find none |
| **Go by the breaks** | Chosen. Every return on snapshots leaves one, and a round reads them from the logs before the map has them. No format changes |

Only a lease that is on is kept. A cluster that returns with a lease that was since turned off has it again, and so does its standby. That can refuse events, and gives no wrong answer.

**A bug on the way.** Turning a lease off at first always set its time. A seat applies a change until that changes nothing, so `promote --lease off` never ended. The stand-in cluster of the seeded tests applies each change once, and only the test on real processes showed it. `backup.AForgottenLeaseIsTurnedOffByOneChange` checks it now.

**Left.** Between its return and its first `backup` or `restore`, the region knows of no lease.

**Tests.** `backup.ALeaseOutlastsAReturnOnSnapshotsUntilItIsTurnedOff` and `backup.ALeaseThatTheLastReleaseTurnedOffStaysOff`.
