# A longer feature reopened another's closed gap

**Found by** the test of daily operations on an aged cluster. Release 0.4 didn't have it.

**How it showed.** A feature of 30 days was completed by an import. After a monthly feature was added, importing one row of a year ago made the first `unavailable` for 27 days.

**Cause.** The longer feature's backfill notes the shards' expiry in `Expired` again, which the closing had lowered. The next note of any gap applied that to every feature.

**Fix.** A feature whose gap was closed is held back only by an expiry that the note itself brings, and that isn't the cluster's own come back.

We first meant to raise `Expired` no further than the present features vouch for. But `accept-loss` and `--complete` leave the same definitions, and an export's note has only `Expired` to hold the longer feature back. A restored cluster would have called it `ok` weeks early.

**Still open.** That note reopens the gap in another cluster that imports it. Closing it there ends the flag. A fix needs notes that carry each feature's own gap, as a standby's ceiling does. The same would help with [an accepted loss](0.4-daily-4-retirement-extends-an-accepted-loss.md).

**Cost.** None.

**Tests.** `feature.ALongerFeatureReopensNoOthersGap` failed before the fix. `feature.KnownBugALongerFeatureReopensAClosedGapInARestoredCluster` shows the rest.
