# K31: a node that died during a resume left the shard down, even after `accept-risk`

**Found** by reasoning, and then by an earlier tester on real processes.

**Cause.** Founders wait for every other holder's marker. They had a leader meanwhile, so the shard didn't count as waiting.

**Fix.** A founder that has waited two seconds for a silent node gives up its vote, as it already did when disks were lost. The shard is then back at its roll call: it names the node, and takes an acceptance.
It can't go on by itself, since that node's unlogged events are what the markers were for.

The other form, a hung disk, is a wait for data that may be the last copy. Stopping that node and accepting the risk ends it (`sim.AResumeThatAHungDiskHoldsUpEndsWithoutItsNode`).

**Test.** `sim.AnOperatorCanEndAResumeWhoseFounderDied`.
