# Without a control majority, one expired row stopped a pipe

**Found** by the test of this round's fixes to imports; no release had it. No later row counted in 75 s.

**Cause and fix** are those of [the slow sorted file](0.4-loading-2-expired-rows-change-the-map-per-batch.md), with the same test.

**Cost.** The batch with the expired row still waits for the control shard, and after 128 further batches so does the whole pipe: about 20 s at ten rows a second (standby-4, open). To try: let later batches be collected past it. Meanwhile each batch takes about 2 s, since it first asks that shard for the features.
