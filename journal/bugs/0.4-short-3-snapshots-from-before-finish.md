# Copies from before `upgrade finish` never ask a late observer

**Found by** the test of [the fixes for late observers](../short-resumes.md), on real processes, in two runs of two. Release 0.4 has no observers at all.

**How it showed.** Three of four nodes went back to snapshots from before `upgrade finish`, and resumed while the fourth was down. An erasure brought their map to its version. It returned, and a count stayed `ok` 2 for 10.

**Cause,** by reading. A node asks observers only once its own map has cluster version 2, and the fourth's map wasn't later, so nobody took it.

**Fix.** An observer adds its words to its answer to a call, where release 0.4 passes over them. Nodes call it until it has answered, and have the map record the loss.

At first it did so only under cluster version 1. Two real runs of six then stayed `ok`: the observer had answered under its own map, and its silence passed for having no words.

We also weighed having the observer raise the cluster version. But snapshots may have brought release 0.4 back too.

**Cost.** Every key is flagged, and the upgrade has to be finished again.

**Test.** `sim.ALateObserverIsHeardByCopiesFromBeforeTheUpgradeWhoseMapHasChanged` failed before.
