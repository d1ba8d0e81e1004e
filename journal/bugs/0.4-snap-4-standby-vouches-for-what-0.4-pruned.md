# A standby vouched for what a backup of 0.4 had pruned

**Found by** the test of the fixes for snapshots, on real processes.

**How it showed.** After a switch, a feature over an old type and a new one was `ok` 3 for 23.

**Cause.** [Our fix for mixed pairs](0.4-standby-3-mixed-pair-keeps-a-longer-windows-gap.md) took a closed gap to cover the pruned events. That gap was the new type's, and the source had the others in its log.

**Fix.** We took that fix out, so such a standby stays flagged.

**Test.** `backup.AGapThatTheLastReleaseClosedDoesNotCoverPrunedEvents`.
