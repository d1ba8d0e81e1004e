# A late observer dropped the only tombstone

**Found by** the test of observers. An erased card counted 2 again.

**Cause.** A node kept and offered tombstones that its map lacked only if that map said that a risk was accepted. The observer gets the map before it is asked.

**Fix.** It always does. A folder without a map offers none, since they may be another cluster's.

**Test.** `sim.ErasuresOfBothHistoriesOutlastALateObserversReturn` fails without it.
