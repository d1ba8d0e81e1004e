# erasure-1: while an erasure was repeated, replays counted again

**Found by** the test of erasure, on real processes.

**How it showed.** A list was erased a second time. For up to a second, undated replays of its events counted on the erased card, as `ok`.

**Cause.** The coordinator went by the card's latest tombstone. That was dated ahead, so it left the replay to the replicas, whose logs had only the earlier one.

**Fix.** Each tombstone is [judged by itself](../what-an-erasure-covers.md), in the coordinator and in the replica's check of a caller that is behind.

**Cost.** An event with the identifier has a recall during the repeat too. Others do no more work.

**Test.** `sim.AReplayStaysErasedWhileItsErasureIsRepeated` failed before.
