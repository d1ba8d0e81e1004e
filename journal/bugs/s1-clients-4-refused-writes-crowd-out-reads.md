# s1-clients-4: with nearly full disks, refused events crowded out the reads

**Found** by a tester. With 10,000 events and 200 reads a second, 88% of the reads were `overloaded`.

**Cause.** A declined write is sent again until its deadline, unless its shard has been in trouble for 250 ms. That was one time for the shard, and each successful read cleared it.
So the writes filled the caller's window, and its queue shed reads and writes alike.

**Fix.** A shard's trouble with writes has a time of its own, which only a stored write clears.

**Cost.** None known.

**Test.** `coordinator.WritesThatAShardCannotStoreDoNotPileUpThoughItAnswersReads` failed before, with 499 writes in flight.
