# A fork that is met while one shard is down stops the healthy shards (open)

**Found by** the test that followed up earlier leads.

**How it showed.** Seven nodes with two shards went back to snapshots, and one shard then lost two of its nodes. A node without a seat ran for a moment on its newer disk. Forty seconds later, the healthy shard still refused events, and its values were `unavailable` (`catching_up`). `status` spoke of an accepted risk, though nobody had accepted one. That happened in two runs of two.

**Cause.** [Recording a fork](../epochs.md) renumbers the definitions, and no shard serves until all have logged the new ones. One shard without a majority is enough. It needn't be wholly down, as the known issues had said.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. A shard would need a safe way to serve flagged values before the others have confirmed the new numbers.

**Test.** `sim.KnownBugAForkDuringAnOutageStopsTheHealthyShards`. In the same scene the shard goes on serving if the other is up.
