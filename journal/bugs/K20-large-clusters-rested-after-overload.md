# K20: past 16 nodes, deliveries stayed slow after an overload

**Found** in the list of known bugs. [The other causes](stress-2-K20-overload-feeds-itself.md) were fixed earlier.

**Cause.** After each round of up to 1 MiB, a leader rested 50 ms for each shard. That keeps deliveries from feeding an overload, but it also held when there was none.

**Fix.** A rest ends once none of the leader's frames has gone unconfirmed for 1.5 s. If more do after that, the deliveries may be the cause, so the next rest is taken whole.
Deliveries that overload the cluster so come at most twice as often as before.

**What failed.** With 0.64 s of calm, bursts a second apart looked like the deliveries' doing, and the rests were taken whole. Larger rounds would have filled the leaders' inboxes, which have no budget.

**What is left.** A leader that has an unconfirmed frame every 1.5 s still takes its rests. `delivery.KnownBugATrickleOfUnconfirmedFramesKeepsALargeClustersRests` shows that:
by the rule alone, 20 rounds to 600 shards take 3.4 s in calm, and 9.5 minutes with one unconfirmed frame a second. No fix was tried. None of this ran on hundreds of real nodes.

**Tests.** `sim.ALargeClusterDeliversWithoutRestsOnceTheOverloadIsOver` failed before. It loses all offers from 2 s after the last burst, and the shards must owe nothing.
It replaces the test that was expected to fail, which allowed 17 nodes 2.4 s until the cursors were logged. That went from 3.9 s to 2.6, so it would still fail:
cursors are logged once a second, and the last rounds began about a second after the load. `delivery.HowOftenALeaderWithABacklogStartsARound` holds the bounds for 600 shards.
