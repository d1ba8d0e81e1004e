# core-1: beside a vacant seat, a rebooted node never got its vote back

**Found by** a tester, on real processes. With five seats and one left vacant by `accept-risk`, two reboots in turn stopped the shard, though `/readyz` had passed between them.

**Cause.** No vote changed hands while a seat was vacant: removing one leaves too few, and adding one lets two voters of one seat make a quorum. `/readyz` excused the wait.

**Fix.** A holder whose node also had the former vote is promoted beside a vacancy. The former id never answers again, so it is in no quorum. `/readyz` waits for that.

**Test.** `sim.NodesCanBeRebootedInTurnBesideAVacantSeat`.
