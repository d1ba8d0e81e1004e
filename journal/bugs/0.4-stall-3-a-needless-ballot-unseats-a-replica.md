# After a long outage, a needless ballot unseated a replica

**Found by** the simulator. Two of a shard's three processes were killed for ten seconds. Just after they had returned and the shard was healthy, one gave up its seat and refused the final audit. That took one to three seeds of 500.

**Cause.** A shard is founded again if a majority of voters elects nobody for ten seconds. The survivor counted the time in which it had been alone, so its ballot raced the first election that could succeed. Whoever grants a ballot gives up its seat.

**Fix.** Once a majority of voters is back, an election has two seconds before any ballot. A shard with too few voters resumes at once, as before.

**Cost.** A shard whose voters have returned, but can't elect anyone, resumes up to two seconds later.

**Test.** `sim.AMajorityThatReturnsAfterALongWhileKeepsItsSeats`.
