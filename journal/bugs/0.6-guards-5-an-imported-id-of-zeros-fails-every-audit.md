# An imported id of zeros failed every audit

**Found by** the test of the guards.

**How it showed.** One row with the id `velocity:carried:` and 24 zeros was imported twice. Every audit then recounted 2 for a stored 1, and all three replicas left service to rebuild runs that were right.

**Cause.** A carried id spells its own hash, so a file can choose any. The audit's table of repeated ids takes the hash zero for an empty slot, and so never found that this id had two rows.

**Fix.** The audit always compares the copies of that one id, without asking the table. Its other tables hold keyed hashes, which no file can choose, and its sorted ids use a Go map.

**Cost.** One comparison for each row of an audit.

**Test.** `audit.AnIDWhoseHashIsZeroIsRecountedOnce`.
