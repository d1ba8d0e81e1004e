# shards-7: while a shard retired, an erasure's preview counted its events twice

**Found by** the test of resharding, on real processes.

**How it showed.** Half the cards had 10 copies for 5 events.

**Cause.** Shards' counts of their own events were added, and a retiring shard's are its takers' own as well.

**Fix.** While one retires, shards list those events by id and time, and each counts once.

Leaving the retiring shard out would be too low until it has handed everything over, which can take days.

**Cost.** Such a preview's answers grow with the events that it finds. A node of release 0.4 still gives a count.

**Test.** `admin.APreviewCountsARetiringShardsEventsOnce` failed before.
