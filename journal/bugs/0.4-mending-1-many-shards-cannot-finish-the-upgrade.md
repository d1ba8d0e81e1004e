# A cluster that 0.4 took down with many shards can't finish the upgrade

**Found** by the test of the fix for many shards. Three nodes on four cores went down under 0.4 while growing to 250 or 300 shards. Restarted on 0.5 they stayed down, and `upgrade finish` and `shards 1` failed for the 80 s watched. With 60 shards both worked.

**Cause.** Until the upgrade is finished every beat has all reminders, so the work grows with the square of the shards. That keeps down the control shard, which the finish needs.

**Fix.** A beat says that its sender takes reminders from the start of a frame. Release 0.4 passes over that flag. A replica sends them so to a peer that has said it within 5 s, whichever version is active.
The link's protocol would tell too, but a parcel is made before its link is chosen.

**Cost.** A node that goes back to 0.4 within those seconds may drop some frames, with a warning, until it has beaten. It drops them whole, so no beat arrives without its reminders. Beats to a silent peer are as long as before.

**Afterwards** the same script finished the upgrade 6 s after the restart, and shrank.

**Test.** `sim.ManyShardsStartWithFewBytesBeforeTheUpgradeIsFinished`. Before the fix, 40 shards sent ten times the bytes.
