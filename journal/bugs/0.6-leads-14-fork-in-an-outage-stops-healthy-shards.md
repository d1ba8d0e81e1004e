# A fork that was met while one shard was down stopped the healthy shards

**Found by** the test that followed up earlier leads.

**How it showed.** Seven nodes with two shards went back to snapshots, and one shard then lost two of its nodes. A node without a seat ran for a moment on its newer disk. Forty seconds later, the healthy shard still refused events, and its values were `unavailable` (`catching_up`). `status` spoke of an accepted risk, though nobody had accepted one. That happened in two runs of two.

**Cause.** [Recording a fork](../epochs.md) renumbers the definitions, and no shard serves until all have logged the new ones. One shard without a majority is enough. It needn't be wholly down, as the known issues had said.

**Fix.** If a fork's record is the only reason for the new numbers, a shard goes on serving under the definitions that are in use. The numbers still skip, so no shard misreads a field.

**Why that is safe.** The wait is there for an accepted risk on the control shard. A shard that is cut off may then still serve under lost definitions, and nothing flags either side.
After a fork every value on this side is flagged, and whoever has the lost definitions is on the other side, which may store events anyway. A shard of this side that has logged them refuses or replaces them as before.

**Left.** Shards still wait if keys are moving, since the new definitions begin the move again: `sim.KnownBugAForkDuringAnOutageStopsShardsWhoseKeysAreMoving`. They also wait if a second fork is recorded during the same outage, which takes an `accept-loss` in between.

**Tried, and undone.** We let shards serve while keys move too, taking the new definitions for the same move under other numbers. The expected failure went away, and 60 seeds of `reshardforks` passed.
But a stricter scene, with 40 events at each step of a growth and of a shrinking, stored none in any step but the last. A taker may have lost rows, so the new definitions restart the move, and refuse every call under the earlier ones.
The nodes would only have looked ready. Lifting that fence isn't safe, since those calls may already read from the taker.

**Test.** `sim.AForkThatIsMetDuringAnOutageOnlyFlagsTheHealthyShards`. `sim.RuleAResumedSideStoresNothingWhileAShardServesUnderLostDefinitions` guards the wait that remains.
