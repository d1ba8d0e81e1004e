# A batch in parts let one down shard get the others' events refused

**Found by** the test of the fixes to memory. No release had it.

**How it showed.** On idle nodes of 256 MiB, one of two shards was down. A batch of 1,000 events with 100 features and a timeout of 500 ms had 28% to 55% of the healthy shard's events refused.

**Cause.** [Such a batch goes in parts](0.6-guards-3-batches-of-three-tokens-pass-the-memory-bound.md), one after another. Each part could use all the time that was left, and waited about 200 ms for the down shard.

**Fix.** A part may take half of what is left. Once one has taken more than an equal share, each later one gets only that, with [a later exception](0.6-ledger-2-equal-shares-fail-every-part.md). The find's script then stored all of the healthy shard's events, with timeouts of 100, 500 and 1,000 ms.

**Cost.** A stall that takes over half of the time that is left now fails one part, where the batch might still have been in time.

**Left.** A batch that states no timeout gives each part the default until one has needed all of it. That reply took 1.5 s in this scene, and about 4 s with a shard paused.
A fix for that [was undone](0.6-rooms-2-first-part-takes-the-whole-default.md).

**Test.** `httpapi.PartsThatWaitForADownShardLeaveTimeForTheRest` checks the shares. Only the script has the whole scene.
