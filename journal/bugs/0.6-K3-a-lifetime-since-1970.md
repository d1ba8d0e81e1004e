# A cluster of an earlier release claimed every event since 1970

**Found by** [an outside check](../checking-0.6.md). The manual was then changed to say so.

**How it showed.** A lifetime feature that was added before any event had expired had a `since` of 1970.

**Cause.** Releases before 0.6 didn't record a cluster's founding, and zero stood for that.

**Fix.** Finishing the upgrade takes the time of the upgrade to 0.6 for the founding, and raises such a `since`. Backups and exports do so from the first round that this release writes.

**Cost.** The feature disowns the events between the real founding and that upgrade, though it still counts them. The first entry's time would be closer, but only the shards know it.

**Test.** `control.TheUpgradeRaisesEachSinceThatTheLastReleaseMayHaveOverstated`.
