# s1-clients-3: reads of a split shard waited out their timeout

**Found by** a tester on real processes. With one replica dead and the others cut apart, reads filled the client's window, and 55% of a healthy shard's events were refused.

**Cause.** A replica without a majority declined writes, but sent a read's stale values with no refusal. The coordinator never saw the frame fail, so its rules for a shard that is down didn't apply.

**Fix.** Such a replica says `no_majority` to a read too. It still holds the read, and sends exact values if it becomes covered. Taking any stale reply for a refusal in the coordinator was the other way, but a replica that is merely slow sends those too.

**A sibling,** from the tester's reading: the window's round trip crept up by 1/256 every 100 ms even when nothing was answered, until it overflowed. It now creeps only towards a measured one.

**Tests.** `sim.ReadsDoNotWaitForAShardWhoseReplicasHaveLostEachOther`, `pool.ALongOutageLeavesTheWindowAsItWas`. In the script a lone read takes 0.26 s in place of 5, and all 2,000 events are stored.
