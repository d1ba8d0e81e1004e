# s2-restore-7: an audit that overlapped a change of features said that sound replicas disagreed

**Found by** a tester of restores and upgrades. The second release has it too.

**How it showed.** While a feature was added and dropped in turn, one of 25 to 51 audits printed "Replicas disagree" and exited 1. The next exited 0.

**Cause.** Digests were compared if the replicas' exact runs ended at one entry. But a digest covers the features of the replica's current definitions, which may be later than that entry.

**Fix.** A result names its definitions' version, and only equal ones are compared. The replicas' own rounds of comparison already sit out a change.

**Cost.** None. Each replica is still compared with its own log.

**Test.** `admin.AReplicaUnderOtherDefinitionsMayHoldOtherBuckets` failed before.
