# Lost joiners whose ids were taken ran as a second cluster

**Found by** the test of an attempt at [what lost joins leave](0.4-fork-4-node-that-joined-after-the-snapshots.md), which caused it.

**How it showed.** Three such nodes had all of a shard's seats in the lost history. Once restarted, they said `ok` 5 for 7, and acknowledged events that the cluster never got.

**Cause.** The attempt let them start, so that their calls would have the cluster's values flagged. A node that is told it was removed goes on serving with its own peers.

**Fix.** That part is undone, so they refuse to start again. The cluster then isn't flagged, but no further event is lost. Calls from one that kept running still flag it.
Left to try is to have such a node call once, and then exit.

**Test.** Only real processes show it. `cluster.KnownBugALostJoinerWhoseIDWasGivenAgainStaysOut` shows what is left.
