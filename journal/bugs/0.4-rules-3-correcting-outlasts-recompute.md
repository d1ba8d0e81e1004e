# rules-3: with `exclude_current`, a value stayed `correcting` through every recompute

**Found by** the test of counting rules, on real processes.

**How it showed.** Two of a bucket's three greatest amounts were lowered. Each retry of the third then got `correcting`, for as long as the bucket was in the window.

**Cause.** The recompute ranked a bucket afresh only once it had no value left. A reply with `exclude_current` takes one more out. The counters' test model excused just this case.

**Fix.** For such a feature, and for its resets, the recompute also ranks a bucket that is down to one value of many. Ranking four values would only have moved the edge.

**Cost.** That reading of the log comes after two displaced copies instead of three. A bucket that 0.4 left so stays so until it loses another copy, gains a greater one or leaves the window.

**Test.** `counters.ARecomputeLeavesAnExtremeAValueToSpareForAnExcludedEvent` failed before. The model's excuse is gone.
