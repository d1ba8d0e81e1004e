# s4-erase-3: a moved replica that wasn't deleted kept its log through erasures

**Found by** a tester of erasure. A drained node got `EIO` once while it deleted a replica. Every later `erase --wait` exited 0 with the hash still in that log.

**Cause.** A failed deletion was only logged, and a node's count of finished erasures left out the replicas that were being deleted.

**Fix.** The node tries again every 2 s, and those replicas count until they are gone. If the shard comes back or summons the node first, the new replica takes the folder over, as after a restart, and sweeps it.
So the order of deletion matters: the record of sweeps, then the log, then the rest. Before, a wrong log could outlast the note that said so, and the record of sweeps could outlast its log.

**Cost.** An erasure waits for as long as the disk refuses, and names the node. A deletion syncs two more folders.

**Tests.** `sim.AnErasureWaitsUntilAMovedReplicaIsDeleted`, `sim.AnErasureWaitsForADeletionThatIsUnderWay` and `files.AHalfDeletedReplicaDoesNotPassForMoreThanItIs` failed before.
`sim.AReplicaThatCouldNotBeDeletedIsLeftAloneOnceItsShardIsBack` fails if the retry goes on regardless. The tester's script passes.
