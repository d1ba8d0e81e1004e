# A forced promotion lacked the last erasures

**Found by** reasoning in an earlier round, and listed in the manual.

**How it showed.** A standby whose restore was behind served an erased identifier after `promote --yes`, although the backup that it had just marked held the tombstone.

**Cause.** A promotion read only the manifest. Lacking events are flagged, but nothing flags a lacking erasure.

**Fix.** A forced promotion stores the backup's new tombstones before the cluster takes events. If that fails it goes on, and says so, since callers are waiting.

**Cost.** Up to 8 s more, if there are such tombstones and the store or a shard is slow.

**No fix is possible** for an erasure that never reached the backup, or whose backup went with its region. The standby gets the same bytes whether or not it happened. It takes the erasure if the old region returns.
Having `erase` wait for every standby would only move the loss to an erasure that can't be made while one is away.
The rest of this report, Cherokee emails that earlier releases erased, [can't be mended either](s2-clients-4-cherokee-emails.md): their tombstones are hashes.

**Tests.** `backup.AForcedPromotionTakesTheBackupsLastErasures` failed before. `backup.KnownBugAForcedPromotionLacksTheLastErasures` has what remains.
