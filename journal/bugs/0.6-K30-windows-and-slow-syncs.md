# With slow syncs, new windows refuse calls that would have been in time (open)

**Found** in the list of known bugs, from [the work on deadlines](../deadlines.md) and [on rations](../rations.md#what-lost).

**How it shows.** In the model, syncs take 1.2 ms, the timeout is 4 ms, and new clients begin at the peak. They refused 18,483 of 84,662 calls in their first half second. From 0.7 s on they refuse under one in a thousand.

**Cause.** A new window has yet to learn the usual time of an answer, and takes the slow sync for a queue.

**Not fixed.** Nothing was tried in this release. Nor was the list's last part: TCP gives a read the stamp of its last packet, so a link that never rests, as a proxy's, hides how long its calls have waited.

**Test.** `relay.KnownBugNewWindowsRefuseCallsUntilTheyHaveLearnedSlowSyncs`. None shows the hidden wait.
