# A capture that was carried as a firm bound flagged a standby's lifetime `max` for good

**Found by** the test of returning regions, on real processes. It came with [firm bounds](0.6-last-1-returning-region-lifts-a-corrected-maximums-flag.md), and is in no release.

**How it showed.** There are lifetime maxima by card, and by card and merchant. Payments of 100 have no merchant, and their captures of 120 have one.
With four shards, a standby said `correcting` for each card whose two keys were on different shards. The source had 100.

**Cause.** The pair's shard never got the payment, so it rightly carried the capture as `velocity:bound:`. The restore counted that row in the card's group too.
There it lost to the payment, but became the twin's bound, so the key seemed corrected.

**Fix.** It is that of [the carried capture](0.6-return-4-carried-capture-raises-a-restored-maximum.md): the row names the features that it wasn't carried for, and their twins leave it out too.
We passed over making no higher revision firm. That would mend only this case, and lose the flag that firm bounds keep.

**Cost.** None beyond that fix's.

**Test.** `counters.ABoundThatIsCarriedForOneGroupFlagsNoOther`.
