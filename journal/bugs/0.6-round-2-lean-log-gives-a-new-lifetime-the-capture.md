# On a lean log, a lifetime `max` that was added later counted captures whose payments were pruned

**Found by** the test of the round's fixes, on one plain cluster.

**How it showed.** Cards pay 100 with a device, which is captured as 120 two days later. Nine days after the payments, a lifetime `max` by device is added, and each device pays 110. All 20 were `ok` at 120, and the audit passed.

**Cause.** A lean log prunes each row by when it was logged, so a capture keeps its identifiers for longer than its payment. The backfill took a revision for an [orphan](../orphans.md) only if it was dated before the log's start.

**Fix.** It also does if the revision is dated before the time up to which the feature's type or key may have been pruned. That is never later than the new feature's `since`.
Only a feature that awaits its backfill goes by pruning, since an older one has kept its rows.

**Cost.** None that we know of. The feature lacks only revisions from before its `since`.

**Test.** The `lean` seeds of `sim.ALifetimeThatIsAddedLaterCountsNoCopyThatHadLost`. Each of the first four failed without the fix.
