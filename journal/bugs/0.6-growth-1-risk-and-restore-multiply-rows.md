# Repeated recoveries multiply the log and the backup

**Found by** the test of growth, in release 0.6.

**How it showed.** A cluster with 5,000 events was backed up, lost two disks, accepted the risk and was restored, again and again. The rows went from 5,000 to 20,557, 56,671, 155,877 and 410,960.
Seed 22 of `reshardrisks` had shown the same in the simulator, where its limit was doubled. That limit is back.

**Cause.** After a risk, the backup appended the whole log again, with each event from each of its shards. The restore then loaded all parts, and the leader logged every copy. Backfills and retiring shards did likewise.

**Fix.** A leader logs only what its log lacks of any offer, and a round adds only what the backup lacks. [The entry](../logging-once.md) has the rules, their cost, and what still grows.

**Tests.** `backup.ABackupHasEachEventOnceWhateverItsClusterGoesThrough`, `sieve.ARowIsLeftOutOnlyWhereALoggedCopyServesAsWell`, and the bound on repeats at the end of each of `sim.Seeds`.

**Still open** with lifetime features, as `sim.KnownBugALifetimesEventIsLoggedAgainWhenItIsLoadedAgain` shows.
