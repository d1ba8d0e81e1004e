# core-5: a machine that was given up came back, and kept putting its successor out of service

**Found by** a tester, on real processes: the new node failed 26 to 82% of its probes.

**Cause.** A replica keeps one record for each node. The old process hears nothing, since replies go to the new address, and each of its beats replaced the successor's.

**Fix.** While a peer answers, a beat that echoes less than its last one is from another process, and is left out. The control shard likewise leaves out a report under an older map than the node's last.

Comparing incarnations was our first thought, but the old machine may have rebooted and have none. The first version also made every restart wait for the next beat, since a new process echoes nothing
either. A test of restarts caught that, and such a beat is now answered.

**Test.** `membership.AProcessThatWasGivenUpDoesNotDisturbItsSuccessor`.
