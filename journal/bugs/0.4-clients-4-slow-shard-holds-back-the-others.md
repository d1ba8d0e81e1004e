# Through a proxy, one slow shard got another's events refused

**Found by** the test of clients. Beside 5,000 events a second for a slow shard, 50 of 208 for a healthy one were refused as `overloaded`.

**Cause.** A relay had one window for all its calls, and the slow shard's filled it.

**Fix.** It has a window for each shard's reads and writes, as a coordinator has. But it hears only of whole calls, so one that waits for a slow shard would also hold places in its other shards.
With one hot merchant, that would fill the merchant's shard too. So when a call is answered in full, earlier calls lose their places in its shards.

**Weighed, and not built.** No window: a flood then waits in the node's sockets, where nothing can be refused. A window for each set of shards: there are too many to bound a flood.

**Cost.** A relayed call takes a place in each of its shards, and one more lock. Shards divide a window, down to 512 calls each, so with many shards more calls can be in flight than before, and on one hot shard fewer.
A shard whose window fills with stuck calls before any of its own is answered waits until one of those ends.

**Test.** `pool.ASlowShardHoldsBackNoOtherRelayedCall`. In the find's script none of 233 is refused now. Two timed out, as two did before.
