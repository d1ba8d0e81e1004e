# A standby took its source's `since` for a new lifetime `max`, without the revisions of that time

**Found by** the second test of the round's fixes, in one seed of a fuzzer on real processes.

**How it showed.** The source's log reached further back than the standby's, and every payment had a revision number. A lifetime `max` was added. After a planned switch a card was `ok` and null, with a `since` from a day before its payment.

**Cause.** The standby announced the new definitions, and began to load its backup again before they were in force. Those rows had the former version, so they were left to the backfill. That took them for [orphans](../orphans.md), by the start of the standby's own log.

**Fix.** If the announced definitions add a lifetime feature and have a revision field, the restore waits until they are in force. It already did so for a cluster's first lifetime.

**Cost.** The standby loads nothing between the announcement and the change. It doesn't wait for the backfill, or while its keys are moving.

**Test.** `backup.AStandbyLoadsNothingUntilANewLifetimeIsInForce`.
