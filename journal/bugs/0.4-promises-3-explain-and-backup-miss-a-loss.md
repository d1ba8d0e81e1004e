# An explanation and a backup missed a loss that was just accepted

**Found by** the check of promises. For up to 400 ms an explanation said `ok` 1 for 10, and a waiting backup ended without the gap.

**Cause.** Requests wait until the map has the loss, but operators' reads needed only a replica that serves. An explanation was also flagged by the map from before it read.

**Fix.** Those reads wait for the same. A replica also refuses an asker whose map lacks one of its losses. Backups and exports already look at the map again as they end.

We first had an explanation prove the map again. Without a control shard, that would have taken two more seconds each time.

**Cost.** A shard can't be exported between an accepted risk and its record, which takes the control shard.

**Tests.** `sim.OperatorsReadNoShardWhoseLossIsUnrecorded` and `admin.AReplicaRefusesAnAskerWhoseMapLacksItsLoss` failed before.
