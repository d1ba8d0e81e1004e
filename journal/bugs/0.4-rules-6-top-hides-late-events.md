# `top` left out live events that came late

**Found by** the test of counting rules.

**How it showed.** A card under attack through a queue that lagged by 70 s wasn't listed, and the command said that no key was busy.

**Cause.** To keep imports out, the sample dropped every event that was over 65 s old.

**Fix.** The log already tells the two apart: a live event is in a frame with an id, and an imported one isn't. The age now decides only for rows without a frame. We passed over the event's live stamp, which exists only after `upgrade finish`.

**Cost.** A late event that a shard missed, and got from another shard, still isn't counted there. That happens only around a fault.

**Test.** `sim.TopShowsLiveEventsThatComeLate`.
