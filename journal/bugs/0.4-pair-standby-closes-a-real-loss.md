# A standby closed a loss that nothing had made up for

**Found by** reading. It wasn't tried on real processes, and no release had it.

**How it showed.** After `accept-risk`, a standby vouched for lost events in two cases. It had taken them in a forced term of which the active cluster never heard. Or it had restored them from a lost region's backup, which the active cluster had yet to read.

**Cause.** Any restore of the active cluster closed the loss, unless that had an open gap for this standby.

**Fix.** The source must have a gap, open or closed, for the standby's last term, and must lack nothing that the standby had. A cluster that missed a term takes the losses of that term's cluster with its final backup.
The new seeded test also showed a backup that claimed its standby's age from before the risk. It now claims none.

**Test.** `backup.ALossFromATermThatTheActiveRegionMissedFlagsBoth`, `backup.AStandbyKeepsALossOfEventsThatTheActiveRegionLacks` and `backup.RegionsThatAcceptRisksNeverVouchForAnEventThatTheyLack`.
