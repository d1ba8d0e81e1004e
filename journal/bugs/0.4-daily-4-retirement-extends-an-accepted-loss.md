# Retiring a shard extended an accepted loss to later features

**Found by** the test of daily operations on an aged cluster. It came with [the fix for a reopened gap](0.4-shards-1-retiring-reopens-a-closed-gap.md).

**How it showed.** After `accept-loss` for a new feature of 30 days, and the retirement of the oldest shard, a new one of 14 days was `ok` at once, with 6 events of 10.

**Cause.** Only the shard knew how far its log had expired. What it left in the definitions went no further than the present features vouched for. Accepting the loss after the retirement had the same effect.

**Fix.** The definitions keep `LogFrom`, the latest time from which a backfill has found the logs whole. Every later backfill goes by it, as if the shard had stayed. Closing a gap doesn't lower it, and it holds back no present feature.

**Cost.** A member in the definitions, `log_from_ms`. It is left out of the peers' digest, and is lost if a node of 0.4 writes the map.

**Still open.** Closing lowers the gaps that imports and restores left, so a later feature within the closed window is `ok` at once. So is one in a cluster that was restored since. In the cluster itself a later feature waits for its window, but not for its id memory, so it can count the replay of an expired event.
Within the window that is right after `--complete`, and wrong after `accept-loss`, but both make the same call. Next to try: have an accepted loss close only the features' own gaps, and have notes carry those.

**Tests.** `cluster.AnAcceptedLossHelpsNoLaterFeatureOnceItsShardHasRetired` failed in both orders before the fix. `feature.KnownBugAnAcceptedLossCanExtendToLaterFeatures` shows the rest.
