# Snapshots from before the upgrade's end could outrun their observer

**Found** by the test of [the fix for such snapshots](0.4-resume-1-old-snapshot-knows-no-observers.md). In 3 of 66 restores of three disks, with the observer running, a count was `ok` 5 for 25.

**Cause.** A node sends its map at most once in 200 ms, so an observer's answer to a call can come without the later map. That answer ended the wait, and the observer was never asked what it knew.

**Fix.** An answer counts only if its frame's map is no later than the node's own. The next call brings the map.
We also meant to forget such answers once version 2 is active, but a node whose map is that old has observed nothing.

**A sibling.** The wait began before the write-ahead log was replayed, so a long replay used it up. It now begins afterwards. That was read, and not staged.

**Cost.** Up to half a second more for such a resume.

**Test.** `sim.AnAnswerFromALaterMapIsNotAnObservers` failed before. On real processes, 20 restores of 20 now wait for `accept-risk`.
