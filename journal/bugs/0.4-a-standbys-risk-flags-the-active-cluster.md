# A risk that a standby accepted flagged the active cluster

**Found by** trying `accept-risk` in a pair of regions, on real processes. No release had it.

**How it showed.** A standby lost two disks. Its healthy source turned `stale`, and both stayed so after a planned switch.

**Cause.** A loss is a gap in the coverage, and the active cluster took every open one from its standby's backup.

**Fix.** It takes one only while it still waits for that cluster's events, or if the gap ended before its own promotion. The standby closes its loss once it has restored everything again.

**Cost.** None. An active cluster on 0.4 still takes the gap.

The same run on the active cluster, and on a lost region that returned, flagged both regions as it should. The restores went on about 20 s after the risk.

**Tests.** `backup.ARiskThatAStandbyAcceptsFlagsNeitherRegion` and `backup.ARiskThatALostRegionAcceptsFlagsBoth`.
