# A retired standby stopped the cluster at its next restart

**Found by** the test of [the first fix for a returning region](../returning-region.md), on real processes. No release had it.

**How it showed.** Everything was refused, and the backup that `status` advised changed nothing.

**Cause.** Nothing forgot a standby, and a look in another backup was dropped in silence.

**Fix.** `promote --yes` forgets it at any time, and three days of silence do too. `status` names the places that count, and a backup elsewhere warns. A restart within those days, with no such command, still makes values `stale`: the cluster can't tell a retired standby from a promoted one. `explain` has the same flag.

**Test.** `history.ARetiredStandbyIsForgottenAtAnOperatorsWord` and `node.ASilentStandbyIsForgottenOnlyByAClusterThatKnowsItsRole`.
