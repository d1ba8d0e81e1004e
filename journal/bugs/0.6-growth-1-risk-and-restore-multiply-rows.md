# Repeated recoveries multiply the log and the backup

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of growth, in release 0.6.

**How it showed.** A cluster with 5,000 events was backed up, lost two disks, accepted the risk and was restored, again and again. The rows went from 5,000 to 20,557, 56,671, 155,877 and 410,960.

**Cause.** After a risk, the backup appends the whole log again and keeps its earlier parts. The risk also voids the restore's position, so it loads all parts, and the leader logs every copy.

**Left to try.** Sieve restored rows as deliveries are sieved, so that a shard logs only what it lacks.

**Test.** `backup.KnownBugEachRestoreAfterAnAcceptedRiskMultipliesTheRows`, which is expected to fail. It runs the real backup and restore on a stand-in cluster that logs every copy. A fix in the shards would have to change that stand-in too.
