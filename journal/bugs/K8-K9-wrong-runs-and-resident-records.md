# K8 and K9: a wrong run or resident record stays in service

**Found** in the list of known bugs. **Partly fixed:** all is now found and repaired by the next comparison or audit, with the exceptions below. Until then it is served.

| what was missed | now |
| --- | --- |
| An audit reported a wrong run, and left it in service | The replica makes its runs again |
| An audit skipped open buckets, which for a 30-day window is all of today | It recounts them too, and still reports the number of closed ones |
| Neither audits nor digests read the records of distinct members. A wrong one spoils its key at the next event | Both have a checksum of each feature's members |
| Nothing but an operator's audit read resident records | Each comparison is followed by that check |
| That check skipped members, and every key that was touched meanwhile, so all the busy ones | It copies those at one point among the workers' commands, and compares them with the runs plus the rows that those lack. No request waits |
| It skipped a key that the workers wrongly took to be in no run | That is a difference |

**A danger of repairing.** The log expires while a long audit reads it, and every replica would then find the same false difference, and all leave service to count their logs again.
So a difference is an error, and no cause for repair, if the log has let go of anything that the audit's windows needed. Only the arithmetic of that guard has a test. The log [now waits for audits](0.4-L12-expiry-during-a-replicas-own-audit.md).

The resident check runs only once the digests are judged. Before that, a replica would drop right records to load them from a wrong run.

**Still unchecked in one round:** touched records while the stream is more than a step behind, records whose touches wait just then, and keys that no run has yet. The runs' table of ids is checked only by what it leads to.

**What no node can tell.** In one history a card's only event has the amount 6. In another it has 7, and a fault in RAM makes it 6 as it is counted. The record and the run are the same bytes in both, under good checksums.
They differ only in the log and on the peers, so a read could tell them apart only by recounting the log, or by waiting for a second replica's values at the same set of events. The request path is built on doing neither.

**Cost.** A digest also reads the members' table. The resident check reads the runs once more, and is spaced to 200 times what it takes. It sorts the rows that the runs lack once for each batch of touched records,
which takes up to one more sort's memory. None of that was timed. A replica with a wrong run is now out of service after an audit, for as long as it counts its log.

**Tests.** `sim.AnAuditHasWrongRunsMadeAgain`, `sim.AComparisonHasWrongResidentRecordsLoadedAgain`, `audit.AWrongMemberIsFound`, `AKeyThatTheWorkersHaveMislaidIsFound`, `EveryWrongResidentIsFoundInStepsEvenIfItIsTouchedSince` and
`EveryBucketThatIsNotTheLogsIsFound` failed before. Against false alarms, 4,000 seeds of the property test passed, audits of real nodes under overload found nothing, and nor did three comparisons under load.
`counters.LimitAWrongFigureIsServedUntilItIsCompared` shows the rest.
