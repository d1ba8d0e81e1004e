# Expired rows in order of time change the map for each batch

**Found** by the test of [the fix for gaps of open pipes](0.4-data-10-open-pipe-notes-no-gap.md). **Kept as that fix's cost**, since no answer is wrong.

A file of a million rows, oldest first, of which 830,128 had expired, took 17.9 s and 51 maps. Release 0.4 took 1.9 s and one map. Each batch moves the gap's end, and waits for that.
Likewise a consumer of 0.5 changes the map for each load with an expired record while the nodes still run 0.4, since they drop part of the note.

**To try next.** A regular file's survey could find the gap's end before the first row. Widening a gap by guess would flag a later feature for too long.
