# A replica whose resident records differed left service though it was needed

**Found by** the [check of release 0.6](../checking-0.6.md), as its find 8. An audit found a false difference, and all three replicas of a shard left service for about 5 s.

**Cause.** Damaged runs waited until the shard could spare their replica. Wrong resident records closed the files at once, so with another node down the shard had no majority until they had opened again.

**Fix.** They take the same way as damaged runs. The replica stops giving values at once, but stores and covers until the others can do without it, while its peer takes on all keys. It then only opens its files again.

**Passed over.** Dropping the records in place would be quicker. But whatever spoiled them may have spoiled the rows and ids in memory too, from which they would be made again.

**Left.** A difference that all replicas share still leaves the shard without values until one has opened its files again. None of them knows that its own are right.

**Test.** `sim.AReplicaWithWrongResidentRecordsStoresUntilItCanBeSpared`.
