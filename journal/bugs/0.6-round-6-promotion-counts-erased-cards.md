# `restore` and `promote` returned before the backup's erasures were in effect

**Found by** a test of the last fixes, on real processes.

**How it showed.** London erased a list, and handed over to Dublin at once. An erased card was `ok` with 10 for up to 0.7 s, with a few million events. A long list takes about a minute at full size.

**Cause.** A restore only put the tombstones into the map. `erase` waits until the shards have logged them, and nothing else did.

**Fix.** `promote` waits for that before the cluster takes events. So does a `restore` that doesn't follow, or that may close a gap, and an import of an export before it ends its restore.
They pass over a shard that is down, which gives no value. After two minutes they fail, but a forced promotion goes on and says so.

**Cost.** A switch just after a long list takes as much longer as that list does.

**Left.** A standby that follows doesn't wait, since its passes end in order, and it would fall behind by a minute for each list. So its `stale` values may count an erased card for that long after `erase` has returned.
`on_standbys` still counts stored tombstones. That is all that a promotion needs now, and counting those in effect would make `erase` run out of its minute on a long list.

**Tests.** `backup.NoPromotionOrRestoreEndsBeforeItsErasuresAreInEffect` and `importer.ARestoredExportIsFlaggedUntilItsErasuresAreInEffect`.
`velocity.RestoredErasuresAreInEffectOnceAMajorityOfEachServingShardHasLoggedThem` checks what they wait for.
