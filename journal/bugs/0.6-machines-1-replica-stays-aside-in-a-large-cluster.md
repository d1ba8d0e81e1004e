# Above 16 nodes, a cut between two zones fails many of one zone's calls (open)

**Found by** the test on many machines.

**How it showed.** Eighteen nodes in three zones took 2,000 events a second. Two zones were cut from each other, and the third reached both. One replica stayed aside, and 15 of 40 payments through its zone were `unknown` and `unavailable` (`timeout`), still after 32 s. Mending the cut ended that at once. It showed in 3 cuts of 11. Fifteen nodes passed nine cuts, and release 0.5 passed with 18.

**Cause.** By reading, a needed replica stays aside while it holds a write that is older than `stepAsideAt`, which is 500 ms. Above 16 nodes, `wire.ConfirmationWait` makes an unconfirmed write wait just that long to be logged. Calls lack the values that the third zone's replica leaves to this one, so they wait and stay unconfirmed, which keeps it aside.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. `lag.holdsBacklog` could allow for the wait for a confirmation.

**Test.** `sim.KnownBugAReplicaStaysAsideInALargeClusterWhileTwoZonesAreCut`. The same scene stores every event with 15 nodes. It takes a steady load: at 100 events a second for each caller, the replica came back by itself.
