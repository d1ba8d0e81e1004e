# K20: past 16 nodes, deliveries stayed slow after an overload

**Found** in the list of known bugs. [The other causes](stress-2-K20-overload-feeds-itself.md) were fixed earlier.

**Cause.** After each round of up to 1 MiB, a leader rested 50 ms for each shard. That keeps deliveries from feeding an overload, but it also held when there was none.

**First fix.** A rest ends once none of the leader's frames has gone unconfirmed for 1.5 s. If more do after that, the deliveries may be the cause, so the next rest is taken whole.
Deliveries that overload the cluster so come at most twice as often as before.

**What failed.** With 0.64 s of calm, bursts a second apart looked like the deliveries' doing, and the rests were taken whole. Larger rounds would have filled the leaders' inboxes, which have no budget.

**What that left.** A leader with an unconfirmed frame every 1.5 s still took its rests. By the rule alone, 20 rounds to 600 shards took 3.4 s in calm, and 9.5 minutes with one unconfirmed frame a second.

**Fix.** The rests are gone. They date from before receivers had any say. Now a shard takes an offer only while it has room, has logged what it held and has applied the last one, and it gets no other round until then.
Rounds of new rows are still up to 2 s apart. Resting only after a round that wasn't full was rejected: in a storm every round is full, so it would protect nothing.

**Measured** with 17 nodes and 64 shards on three cores, after 10 s of 30,000 events a second, looking every 4 s. A light load was all `ok`, and nothing was owed, after 17 and 12 s with the rests, and after 17 and 8 s without.

**Cost.** In a lasting overload a leader of 600 shards may again make 300 offers a second, where the rests allowed 20, if the others take them. The rests [helped 300 real nodes](../overload.md#a-large-cluster) with the first engine. Nothing of that size was run again.

**Tests.** `sim.ALargeClusterDeliversWithoutRestsOnceTheOverloadIsOver` failed before. It loses all offers from 2 s after the last burst, and the shards must owe nothing.
It replaces the test that was expected to fail, which allowed 17 nodes 2.4 s until the cursors were logged. That went from 3.9 s to 2.6, so it would still fail:
cursors are logged once a second, and the last rounds began about a second after the load.
`sim.ATrickleOfUnconfirmedFramesHoldsUpNoDeliveryInALargeCluster` fails with the rests: its deliveries took 3.5 s, and now take 1.75. The two tests of the rests' rule went with it.
