# `accept-risk` never reached a shard whose replicas both waited in a damaged replay

**Found by** the test of [the wait for the last peer](0.4-slow-3-an-emptied-peer-makes-a-replay-give-up-its-log.md), which caused it. One node was gone, and the other two met the same damaged block while they counted their logs again. The command said "no shard was resumed", and `status` said only "0% done". With one damaged replica and one emptied, it took two runs, and didn't say so.

**Cause.** The command chose shards that had a replica in the phase `waiting`, which one in a replay isn't. And such a replica takes an acceptance only as leave to give up its log: only a running one can accept a risk.

**Fix.** The replica's status has `awaits_mend`, and names the damage and both ways out. The command tells such replicas to stop waiting, waits until they run, and then accepts the risk as usual. It gives up no log unless a majority has started, and stops if another replica goes down meanwhile, since the operator didn't accept that loss. On real nodes, both scenes store after one command, which takes 3 to 4 s.

**Not chosen.** The replica could remember the acceptance until it runs again. But an acceptance is bound to the replicas that are present, and is forgotten with any lost data. Reporting the phase `waiting` from a replay would have left the second run.

**A wrong guess.** The first version accepted once, as soon as all replicas said `waiting`. In 1 of 5 runs one of them hadn't heard its peer yet, and refused. So the command now goes on until all have accepted. That last step was tested only against fake nodes.

**Cost.** If the replicas don't run again within 15 s, the command says to repeat it. A node of 0.4 that is given the command doesn't know `awaits_mend`: ask an upgraded one, such as the damaged one.

**Tests.** `admin.OneAcceptanceResumesAShardWhoseReplicasAwaitAMend` and `admin.ADamagedLogIsNotGivenUpForAShardThatCannotResume` failed before the fix. `admin.AnAcceptanceDoesNotCoverAReplicaThatGoesDownDuringIt` and `sim.AReplayThatAwaitsAMendSaysSo` came with it.
