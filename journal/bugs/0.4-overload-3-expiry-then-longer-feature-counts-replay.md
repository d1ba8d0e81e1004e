# overload-3: after ordinary expiry, a longer feature counted a live replay

**Found by** the test of overload and faults, on real processes whose clocks leapt by days.

**How it showed.** Under a 24h feature, a payment expired and was replayed without a `time`. A 7d count that was added then read `ok` 1 when the payment was 9.5 days old.

**Cause.** A backfilled feature was whole once its window lay inside the kept log. Its figures also depend on the id memory before that.

**Fix and cost.** Those of [rules-4](0.4-rules-4-new-feature-counts-replay.md). The script now gets `backfilling` in 3 runs of 3. In 2 more, its log didn't expire in time, as had happened before the fix.

**Test.** `feature.ALongerFeatureWaitsUntilNoExpiredCopyCanHideOneInItsWindow`, in its case "in the log".
