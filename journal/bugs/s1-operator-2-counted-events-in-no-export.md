# Events that the cluster counted were in no export (s1-operator-2)

**Found by** a tester. Ten events were `unknown` while one of their shards was down. A change of features, or an erasure, came before it was back. The source then read `ok` 10, and its restored backup `ok` 0.

**Cause.** An export took each event from its home alone. A leader works out the home anew for each shard that it delivers to. While the home was the dead shard, the live one passed the row by.
When the dead one's turn came, the home had moved, so no shard logged the event as its own.

**Fix.** Once homes can have moved, an export also takes the rows that a shard logged without a confirmation. Those are whole, and every counted event has one or a home. A backfill reads the same rows for the same reason.
Mending delivery instead would have left out the events that are in logs already.

**Cost.** Unconfirmed rows travel to the command once for each shard, which drops the repeats.

**A sibling.** An erasure's preview counted only rows at home, and so said that an identifier would go from 0 such events. Shards now also name their unconfirmed rows of the identifier.
If there are any, a second search from the oldest on finds which have a home, and each of the others counts once. `admin.APreviewCountsAnEventWithoutAHomeOnce` shows it, on mock nodes.

**Test.** `export.ACopyWhoseHomeMovedWhileItWasForwardedIsExportedOnce`, on a mock cluster. The tester's script passes on real processes, with either trigger.
