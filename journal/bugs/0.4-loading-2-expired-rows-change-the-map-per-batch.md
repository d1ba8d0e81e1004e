# Expired rows in order of time changed the map for each batch

**Found** by the test of [the fix for gaps of open pipes](0.4-data-10-open-pipe-notes-no-gap.md); no release had it.
A file of a million rows, oldest first, of which 830,128 had expired, took 17.9 s and 51 maps. Release 0.4 took 1.9 s and one map.

**Cause.** Each batch moved the gap's end, and all later batches waited for that.

**Fix.** A batch waits only for its own gap, and those that wait together share one note. The same file then took 1.6 s and 10 maps, in one run. Widening a gap by guess would flag a later feature for too long.

**Left.** A consumer of 0.5 changes the map for each load with an expired record while the nodes still run 0.4, since they drop part of the note. So nodes are upgraded first.

**Test.** `importer.LaterRowsOfAPipeDoNotWaitForTheNoteOfAGap`.
