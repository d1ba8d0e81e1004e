# A completed history doesn't serve a later feature

**Found by** the test of [remembering the logs' expiry](0.4-daily-4-retirement-extends-an-accepted-loss.md).

**How it showed.** After `import --complete` and a shard's retirement, a new window of 14 days was `unavailable` for 13. Just before that fix it was `ok` and right.

**Cause.** `LogFrom` outlasts a closed gap. The manual says that closing one helps no later feature.

**Fix.** The definitions note whether `--complete` was the last to close gaps. If so, a backfill goes by the gaps that the retirement left, and not by `LogFrom`. We kept `LogFrom` for other closings, since a loss that 0.4 accepted has no waiver.

A shard that has stayed still reports its own expiry, so the manual's rule stands.

**Cost.** A member in the definitions, `completed`.

**Test.** `cluster.OnlyACompletedHistoryServesALaterFeatureOnceItsShardHasRetired` fails without the fix.
