# A longer feature reopened another's closed gap

**Found by** the test of daily operations on an aged cluster. Release 0.4 didn't have it.

**How it showed.** A feature of 30 days was completed by an import. After a monthly feature was added, importing one row of a year ago made the first `unavailable` for 27 days.

**Cause.** The longer feature's backfill notes the shards' expiry in `Expired` again, which the closing had lowered. The next note of any gap applied that to every feature.

**Fix.** A feature whose gap was closed is held back only by an expiry that the note itself brings, and that isn't the cluster's own come back.

We first meant to raise `Expired` no further than the present features vouch for. But `accept-loss` and `--complete` leave the same definitions, and an export's note has only `Expired` to hold the longer feature back. A restored cluster would have called it `ok` weeks early.

That note still reopened the gap in a cluster that imported it. So the backfill now puts such an expiry in [a waiver](0.4-daily-4-retirement-extends-an-accepted-loss.md) for the closed features, which holds back only the others.

**Cost.** None.

**Tests.** `feature.ALongerFeatureReopensNoOthersGap` and `feature.ALongerFeatureReopensNoClosedGapInARestoredCluster` each failed before its fix.
