# A lost map still retired a live shard during an election

**Found by** the test of [the first fix](0.4-fork-3-lost-map-retires-a-live-shard.md), in 2 runs of 7. The shard then waited for `accept-risk`. **Fixed in part.**

**Cause.** A node passed over a lost map only within 1.5 s of a control seat's word. Stopping the node that brings that map can itself cost the control shard its leader.

**Fix.** That word now holds for 30 s. A node that has restarted on a newer disk has had none, so it takes the cluster's map as soon as before.

**Left.** After a power cut nobody has had that word, and the lost map is taken. We didn't put it off there, since the control shard also waited for `accept-risk` in a run with no change of shards.

**Test.** `sim.ALostMapIsPassedOverWhileTheControlShardBrieflyHasNoLeader` failed before.
