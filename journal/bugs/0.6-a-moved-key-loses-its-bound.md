# A corrected lifetime `max` lost its flag when its key moved

**Found by** reading, while [the tags of carried copies](0.6-late-1-added-lifetime-counts-a-carried-capture.md) were being changed.

**How it showed.** In the simulator, cards pay 900 and 690. Days later the 900 is corrected to 9, and the maximum is `correcting`, since 690 is forgotten. After shards were added, the cards that had moved were `ok` at 9.

**Cause.** A key's rows travel slim, and so do a restore's rows for all shards but the event's home. A slim row had no id, or one that began with `velocity:kept:`. So the copy of 900 no longer counted in the twin, which holds the bound.

**Fix.** A slim row of a tagged copy keeps its whole id, and from cluster version 4 every carried copy has tags.

**Left.** A copy that was last carried before `upgrade finish` still travels without its id. It is a bound again once its new shard has carried it.

**Test.** `sim.ACorrectedMaximumStaysFlaggedWhenItsKeyMoves`.
