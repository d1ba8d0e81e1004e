# A consumer took a replay that 0.6 had begun for a lost end

**Found by** the test of this round's changes to consumers and copies. No release had it.

**How it showed.** A consumer of 0.6 was replaced while it replayed after a break. The new one exited at the partition's next leader epoch, and said that the brokers had lost records which they had.

**Cause.** During a replay, this release commits the leader epoch of the furthest record that the group has consumed, so that a later epoch before that record proves a loss. Release 0.6 commits the epoch of the last replayed record. Nothing said which release had written a commit.

**Fix.** The trail of a replay now ends in one more step, at the furthest offset and in the year 2514. Without that step, the commit's epoch counts as unknown until the replay has ended. Release 0.6 reads such a trail, never goes back to that step, and drops it from its own first commit, like any step beyond the committed offset. So the mark is right however often a partition changes hands.

We thought of a flag at the end of the text, which 0.6 would take for a damaged trail, and of a repeated step, which 0.6 would copy into its own commits.

**Cost.** About ten bytes of metadata during a replay. In a replay that 0.6 began, a lost end shows only if the partition is now shorter.

**Test.** `kafka.ALaterEpochInAReplayIsALossOnlyByTheEpochOfTheReplaysEnd`.
