# operator-4: `explain` credits a copy that doesn't count

**Found** by an earlier tester. **Fixed.**

**How it showed.** An event of 20 minutes ago was retried without its `time`. The explanation of a 10-minute `distinct` count listed the retry with the value 1, and the event that did count with 0.

**Cause.** An explanation read the copies in the window, and looked further back only if their total differed from the value. A resend needn't change a total: not a distinct count, an extreme or a sum of 0.

**Fix.** It always finds, for each id in the window, the last copy before it. Reading the log back by the id memory would have cost a day of it for a window of a minute, so it asks the runs which entries have those ids.
It reads that far only for an id with so many differing copies that the runs list them by key. Those lists can't be used, since a later copy may have pruned one after the figure was read.

**Cost.** One look-up in the runs for each event in the window, and about 150 more bytes for each. The second and third scans are gone, and older copies no longer count towards the limit of 500,000.

**Test.** `sim.AnExplanationLeavesOutAResendOfAnEventFromBeforeTheWindow` failed before, in all three ways of finding the older copy.
