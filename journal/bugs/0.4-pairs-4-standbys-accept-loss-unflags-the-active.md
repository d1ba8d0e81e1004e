# pairs-4: `accept-loss` on a standby unflagged the active cluster

**Found by** the test of pairs of regions, on real processes.

**How it showed.** After a forced promotion, the loss was accepted on a new standby. The active cluster went from `stale` to `ok` 3 for 23.

**Cause.** A gap that was accepted looks like one that was filled, and a restore took either from any backup.

**Fix.** A cluster takes no closed gap from a backup that names it as the active one.

**Cost.** With three regions, the active one must restore the lost one's final backup itself to close the gap.

**Test.** `backup.ALossThatIsAcceptedOnAStandbyStaysFlaggedOnItsSource` failed before the fix.
