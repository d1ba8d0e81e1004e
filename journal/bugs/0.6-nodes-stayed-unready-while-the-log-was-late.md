# After a pause under overload, all nodes failed `/readyz` while they served

**Found by** a test under overload. All three nodes were paused for 2.7 s. They then answered `ok`, but none was ready for 20 s.

**Cause.** A replica that has been out of its majority is ready once its peers have proved that it has every event up to a second ago. A proof waits for the log. So while the whole shard's log was over a second late, no proof was ever that recent.

**Fix.** It is also enough to have every event up to the moment of its return. A replica that is behind its peers is still not ready, since it steps aside.

**Left.** Overloaded replicas also step aside in turn, and each fails `/readyz` meanwhile. That is true while it lasts, and we didn't change it.

**Test.** `sim.NodesAreReadyAfterAPauseThoughTheirLogStaysLate` shows the same wait. We didn't repeat the scene on real processes.
