# A forced promotion lacked the last erasures

**Found by** reasoning for an earlier release, and listed in the manual.

**How it showed.** A standby whose restore was behind served an erased identifier after `promote --yes`, although the backup that it had just marked held the tombstone.

**Cause.** A promotion read only the manifest. Lacking events are flagged, but nothing flags a lacking erasure.

**Fix.** A forced promotion stores the backup's new tombstones before the cluster takes events. If that fails it goes on, and says so, since callers are waiting.

**Cost.** Up to 8 s more, if there are such tombstones and the store or a shard is slow.

**What that left.** A standby can't know of an erasure that never reached the backup, or whose backup went with its region. It gets the same bytes whether or not it happened.
We had rejected having `erase` wait for every standby, since no erasure could then be made while one is away. That confused storing an erasure with reporting it.

**Second fix.** The erasure is stored and takes effect as before, but `erase` reports success only once every known standby has it. After a minute it exits 1, and says what is still owed.
A standby's backup already counted the tombstones that it had restored. The active cluster's `restore` now notes that count in the map when it changes, and `velocity erase` prints the least.

| option | outcome |
| --- | --- |
| The command reads the standby's backup | Not built. It would need the store's keys, and callers over HTTP would gain nothing |
| Go by the time that the standby has reached | Not built. The map renews that once a minute, and a round's time doesn't show which map it was made from |
| **The count, in the map** | Chosen. It costs one more map for each batch of erasures |

An accepted risk can give tombstones' numbers to others, so a count above the cluster's own is ignored.

**Its cost.** A pair that restores only nightly gets exit code 1 from each erasure. A standby whose backup the active cluster doesn't restore is unknown, and isn't waited for.

The rest of this report, Cherokee emails that earlier releases erased, [can't be mended either](s2-clients-4-cherokee-emails.md): their tombstones are hashes.

**Tests.** `backup.AForcedPromotionTakesTheBackupsLastErasures` failed before. `roundtrip.AnErasureThatHasReturnedOutlastsAForcedPromotion` and `roundtrip.AnErasureThatCannotReachTheStandbyFailsAndIsCountedOnceItHas` run the second fix on real processes.
