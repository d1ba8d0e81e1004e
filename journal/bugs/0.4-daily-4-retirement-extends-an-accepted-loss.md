# Retiring a shard extended an accepted loss to later features

**Found by** the test of daily operations on an aged cluster. It came with [the fix for a reopened gap](0.4-shards-1-retiring-reopens-a-closed-gap.md).

**How it showed.** After `accept-loss` for a new feature of 30 days, and the retirement of the oldest shard, a new one of 14 days was `ok` at once, with 6 events of 10.

**Cause.** Only the shard knew how far its log had expired. What it left in the definitions went no further than the present features vouched for. Accepting the loss after the retirement had the same effect.

**Fix.** The definitions keep `LogFrom`, the latest time from which a backfill has found the logs whole. Every later backfill goes by it, as if the shard had stayed. Closing a gap doesn't lower it, and it holds back no present feature.

**Cost.** A member in the definitions, `log_from_ms`. It is left out of the peers' digest, and is lost if a node of 0.4 writes the map.

**What that left.** Closing lowered the gaps of imports and restores, so a later feature within the closed window was `ok` at once, with 3 events of 10. So was one in a cluster that was restored since. And none waited for its id memory.

**Second fix.** `--complete` now says that it loaded the events, and any other closing is taken for a loss. That keeps the gaps in a `Waiver`, with the names and rules of the features that may lack them. Every other feature waits as if nothing had been closed. Exports and backups carry the waiver, and `--complete` ends it as far as features then read.

We considered leaving the gaps open and marking the features. But a node of 0.4 would drop the marks, and the next note would reopen every closed gap.

**Its cost.** A feature that is added or edited after `accept-loss` is `unavailable` until it has passed the gap, or the loss is accepted again. The definitions and notes gain `waived`.
`history.TheGapSinceABackupEnds` expected such a feature to be `ok`, against the manual. It now expects the wait.

**Third fix.** Release 0.4 leaves the same definitions after both commands, and we had thought that nothing could be done. But each closed feature keeps `ClosedTo`, which is where its gap ended.
A closing that neither `Completed` nor a waiver accounts for is now taken for a loss, and becomes a waiver: at `upgrade finish`, and at any change of features before that.

We first meant to do that at every backfill. But a standby's gaps, and those that are closed for some features only, look the same, so a later feature would wait needlessly on every former standby for good. Doing it once limits that to closings from before 0.6.
The gap is put on the feature's event types, though it may have been of one field. An export of 0.4 has no `ClosedTo`, so its reader can't know.

**Tests.** `cluster.AnAcceptedLossHelpsNoLaterFeatureOnceItsShardHasRetired` failed in both orders before the first fix. `feature.AnAcceptedLossHelpsNoLaterFeature` and `backup.AnAcceptedLossHelpsNoLaterFeatureInAnyRegion` fail without the second. `feature.AClosingOfUnknownKindHelpsNoLaterFeature` and `control.AGapThatAnEarlierReleaseClosedHoldsBackALaterFeatureBeforeAndAfterTheUpgradeIsFinished` are for the third.
