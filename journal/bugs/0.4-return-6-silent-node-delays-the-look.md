# One silent node kept a returning region flagged for 8 s

**Found by** the test of 0.5's last fixes to regions, on real processes.

**How it showed.** All nodes were paused for 12 s, and one stayed so. No release had it.

**Cause.** The command asked one node at a time for the uptime.

**Fix.** It asks another after each half second, which costs a few requests more. The flag then lasted 0.5 s.

**Test.** `transfer.TheUptimeComesBeforeASilentNodeIsGivenUp` failed before.
