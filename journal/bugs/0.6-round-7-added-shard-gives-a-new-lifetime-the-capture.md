# After shards were added, a later lifetime `max` counted captures whose payments had expired

**Found by** the test of the round's fixes, on one plain cluster.

**How it showed.** Cards pay 100. Two days later the cluster goes from one shard to four, and the payments are captured as 120. When the payments have expired, a lifetime `max` is added. About three quarters of the cards were `ok` at 120.

**Cause.** The backfill told an [orphan](../orphans.md) by the start of the log that had its home. A new shard's log has lost nothing, but the payment's home was on an older one.

**Fix.** With several shards, a revision may also be an orphan if it is older than the retention, and the cluster is too.
A shard that leaves one out for that reason reports a gap, as if its own log had expired. So `since` is later than the revision even if no shard has really let anything go.

**Cost.** On a cluster so quiet that its logs have outlasted their retention, such a revision now makes a new feature's history begin where it would after their expiry. That includes the windows that are added with it.

**Test.** `sim.ALaterLifetimeCountsNoCaptureWhosePaymentHasExpiredOnAnotherShard`.
