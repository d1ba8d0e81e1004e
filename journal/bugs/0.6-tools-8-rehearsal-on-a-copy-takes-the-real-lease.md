# A rehearsal on a copy of the backup took the real cluster's lease

**Found by** the test of operators' tools.

**How it showed.** A test cluster restored a copy of London's backup, and was promoted. London was demoted, and refused all events.

**Cause.** The lease's place comes with the backup, and the promotion took it unasked.

**Fix.** The backup says where its cluster writes it, and which standbys that cluster knows. If the promotion reads it from another place, for a standby that isn't among those, it exits 1 before it changes anything. The operator then names the lease, or turns it off.

**Cost.** A real standby needs `--lease` if it reads the backup under another name and the source never restores its backup. The refusal gives the flag and its value.

**Left.** A copy can't be told from the original if it has the same name on another machine, or has only the first round. The manual says to rehearse with `--lease off`.

**Test.** `backup.APromotionOnACopyOfTheBackupTakesTheLeaseOnlyIfItIsNamed`.
