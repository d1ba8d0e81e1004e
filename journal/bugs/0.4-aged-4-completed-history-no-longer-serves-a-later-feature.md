# A completed history doesn't serve a later feature

**Found by** the test of [remembering the logs' expiry](0.4-daily-4-retirement-extends-an-accepted-loss.md).

**How it showed.** After `import --complete` and a shard's retirement, a new window of 14 days was `unavailable` for 13. Just before that fix it was `ok` and right.

**Cause.** `LogFrom` outlasts a closed gap. The manual says that closing one helps no later feature.

**Open.** No fix has been tried. It needs `--complete` told from `accept-loss`.

**Test.** None, since this is the documented rule.
