# A lost map still retired a live shard during an election

**Found by** the test of [the first fix](0.4-fork-3-lost-map-retires-a-live-shard.md), in 2 runs of 7. The shard then waited for `accept-risk`.

**Cause.** A node passed over a lost map only within 1.5 s of a control seat's word. Stopping the node that brings that map can itself cost the control shard its leader.

**Fix.** That word now holds for 30 s. A node that has restarted on a newer disk has had none, so it takes the cluster's map as soon as before.

**After a power cut** nobody has had that word, and the lost map can be taken. That costs no events: the retired shard's logs are kept, and handed back.
We didn't put the map off there, since the shards wait for `accept-risk` whether it is taken or not.

**Tests.** `sim.ALostMapIsPassedOverWhileTheControlShardBrieflyHasNoLeader` failed before. `sim.ALostMapThatComesAfterAPowerCutCostsNoEvents` has the power cut.
