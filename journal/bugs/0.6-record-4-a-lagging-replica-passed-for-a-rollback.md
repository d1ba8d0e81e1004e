# A backup took a lagging replica for a cluster that had gone back

**Found by** the check of the promises, once in 22 runs, on nodes that were short of CPU. It couldn't repeat that on real processes. By reading, 0.6 has it too.

**How it showed.** `backup --follow` logged that the cluster had gone back, though no disk had. It read every log again, and made the standby load everything again. That held up a planned switch for two minutes, with both regions refusing events.

**Cause.** The backup had read up to an entry on one replica, and its next round asked another. That one first proves that it has every acknowledged event, by the word of a majority. But two followers can both be late to hear what is committed, and each then vouches for the other. So its log ended before the backup's position, which is the sign of a rollback.

**Fix.** Asked for the log after some entry, a replica waits until it has saved that entry, or until no log of a majority reaches that far. Every committed entry is in some log of any majority, so only a real rollback shows a shorter one.

**Cost.** Such a request waits for the lagging replica, and goes to another after 10 s.

**Test.** `sim.AReplicaThatLagsShowsABackupNoShorterLogThanAnotherHas`. Without the wait, the leader's log went to 24 and then a follower's to 23.
