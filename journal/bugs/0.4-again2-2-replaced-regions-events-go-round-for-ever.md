# A replaced region's events went round for ever

**Found by** the second test of the fixes for snapshots, on real processes. No release had it.

**How it showed.** A lost region was set up anew, and a longer window was added. A backup soon had 5,683 copies of about 200 events. Counts stayed right.

**Cause.** Both clusters rewound their position for the lost region's backup, and nothing could raise it again.

**Fix and cost.** [A backup brings a restored event once](../circling-events.md).

**Test.** `backup.ALostRegionsEventsStopTravellingAmongTheOthers`, with two regions and with three.
