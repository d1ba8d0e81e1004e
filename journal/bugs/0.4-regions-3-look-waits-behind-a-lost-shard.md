# Healthy shards waited while the backup retried a lost one

**Found by** the test of [the first fix for a returning region](../returning-region.md), on real processes. No release had it.

**How it showed.** They refused callers for 118 s.

**Cause.** The backup looked for a promotion only as a round began.

**Fix.** It looks beside its rounds, with connections of its own.

**Test.** `history.ALookDoesNotWaitBehindALostShard`.
