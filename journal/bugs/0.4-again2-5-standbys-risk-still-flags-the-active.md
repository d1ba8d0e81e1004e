# A standby's risk still flagged the active cluster

**Found by** the second test of the fixes for snapshots, on real processes. No release had it.

**How it showed.** A healthy cluster stayed `stale` if it was promoted after its standby, or that one's standby, had accepted a risk.

**Cause.** It took any gap that ended before its promotion, and a standby took any at all.

**Fix.** A cluster takes a follower's own loss only while it needs events from that follower.

**Cost.** None. An active cluster on 0.4 still takes the gap. A chained standby [has been mended since](0.4-pair-standby-keeps-a-needless-loss.md).

**Test.** `backup.AStandbysRiskDoesNotFlagASourceThatIsPromotedAgain` and `backup.AStandbysRiskDoesNotFlagTheStandbyThatItFollows`.
