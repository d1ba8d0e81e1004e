# `explain --event` blamed an expiry in a new cluster

**Found by** the test of a newcomer's tasks, on real processes.

**How it showed.** After `init --awaiting-history` and an import, it gave no lifetime value, since "events may have expired".

**Cause.** Early releases noted an expiry only as a gap, so every gap was taken for one. That time was then compared with the start of a lifetime's one bucket, which is zero.

**Fix.** A lifetime goes only by the expiries that were recorded as such, and compares them with its `since`.

**Cost.** None.

**Test.** `control.AHistoryThatWasAwaitedIsNoExpiryOfALifetime`.
