# A standby refused a change that its source had made in two steps

**Found** by the wider seeded test of two regions, on 1 seed of 120. The restore failed with "the definitions would take 540 KiB, and the limit is 384".

**Cause.** A new feature gives the older ones on its key understudies, which count towards the limit. The source dropped its large features and added them again with another, so it needed none. The standby saw only the end, and needed them all.

**Fix.** A standby's change may take three times the limit: its old features, the new ones and their understudies. Two such versions take 2.25 MiB of the map's 3. Dropping the large features first was rejected, since they would be unavailable until they were backfilled.

**Cost.** A larger map on such a standby, until its backfill ends.

**Test.** `backup.AStandbyTakesInOneStepAChangeForWhichItsSourceNeededTwo` failed before. It wasn't staged on real processes.
