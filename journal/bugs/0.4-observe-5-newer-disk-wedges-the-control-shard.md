# A newer disk wedges the control shard

**Found by** the test of observers. A node returned on its right disk after a resume from snapshots, and never got its control seat back.

**Cause.** Both histories used the same terms, which are all that tells logs apart. The leader took itself to be behind the joiner, and waited.

**Tried, and undone.** Every resume's term rose to the time. That ended this bug, but then [older copies outranked intact replicas](0.4-short-1-old-copies-outrank-the-intact-replicas.md), whose events were lost.
A term may pass another history's only if the loss is on record, since kept logs are handed back only then.

**Fix.** [Resumes have names](../two-histories.md), and terms stay as they were.

**Tests.** `sim.ANewerDiskThatTurnsUpAfterALateLossGetsItsSeat` and `sim.TwoHistoriesThatMeetInAResumeKeepAllTheirEvents` failed before.
