# Snapshots from before the upgrade's end can outrun their observer

**Found** by the test of [the fix for such snapshots](0.4-resume-1-old-snapshot-knows-no-observers.md). **Open.** In 3 of 66 restores of three disks, with the observer running, a count was `ok` 5 for 25.

**Cause**, by reading. A node sends its map at most once in 200 ms, so an observer's answer to a call can come without the later map. `noteAnsweredCall` counts it anyway.

**To try.** Count an answer only if its frame's map is no later than the node's own, and forget such answers once version 2 is active.

**Test.** `sim.KnownBugAnAnswerWithoutAMapStandsForAnObserver`.
