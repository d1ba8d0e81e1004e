# Scenarios that passed only by the luck of their seed

**Found** when the members' calls moved the simulator's random draws, and both began to fail. Run on the last release with other seeds, they failed there too.

| scenario | failed on the last release | why |
| --- | --- | --- |
| `ABurstIsAnsweredThoughANodeFailsInTheMiddle` | 4 seeds of 16 | The seed picks 1 MiB or 16 MiB for each node. With 1 MiB the burst can fill the stream's share: with that memory and no fault at all, 6 seeds of 24 were refused as `overloaded` |
| `AnAuditHasWrongResidentRecordsLoadedAgain` | 12 of 16 | It falsified the records as soon as no call was open, while retries and reads were still to come |

**Fix.** The first gives the nodes 16 MiB, and runs three seeds in place of one. The `cramped` seeds cover little memory. The second waits for the traffic to end, and then passes with all 16.

A third, `NoReplicaTakesWritesWhileTheOthersStreamsAreTooFarBehind`, demanded that the log's index stand still, and failed when a comparison happened to be logged. It now counts the log's rows.

Our first guess was that the new calls had slowed a restart. The failing answer came 12 ms into a fault that restarts nothing.

Two more failed when openings stopped drawing a number. `AMajorityThatCannotStoreGivesItsCountsAsStale` needed its event's keys to be resident, since a hung disk loads none,
and failed on the code before with only that draw taken out. It now sends the event once before the fault. `MostOfWhatAnOverloadedLogTakesIsAcknowledged` audited
while entries were still arriving, and compared position 216 with 220. It now waits until the replicas are level.

`RuleAResumedSideStoresNothingWhileAShardServesUnderLostDefinitions` stopped catching its planted flaw when logs were written once more after a burst. We guessed that none of its 20 events had both keys on one shard, and it now sends until five have. But the cause was that its caller stood beside a random node, this time across the cut.
