# After an unrelated gap, a salvaged log opened none

**Found by** the test of leads from reading.

**How it showed.** All disks went back unseen, and a later accepted risk left a gap of 20 s. A folder with the lost events was then salvaged. A card with 301 events was `ok` at about 200 lower values while they came back.

**Cause.** A hand-back took all time before the latest gap's end for flagged. That also hid a kept log's events between two gaps.

**Fix.** It goes through the shard's losses in order, and asks for a new one at the first row that lies outside them all. A salvaged log is in doubt from the first break that either history has had, since two histories part only at one.

| option | outcome |
| --- | --- |
| Doubt all of a salvaged log | Built first. Every salvage after an accepted risk opened a second gap of unknown age, which `sim.ASalvagedFolderHandsBackItsLastWritesWithTheirFields` forbids |
| Leave out the breaks that the log lists too | The other side may have rebooted just after the lost events, and its break then covers them |
| Flag only the rows that the shards turn out to lack | They say so only as they log them, which is too late |
| Count a closed loss as flagging nothing | A node that returns after `accept-loss` would flag all values again, for events whose loss was accepted |

**Cost.** In a cluster that has had a power cut and a loss, a salvage may open a gap that it doesn't need. One without a loss always did, and the runbook ends with `accept-loss`.

**Test.** `sim.ASalvagedLogFromBeforeAnotherGapIsFlaggedBeforeItIsHandedBack`.
