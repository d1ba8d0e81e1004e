# A comparison of replicas filled the heap with garbage

**Found by** [the run at full size](../time-at-full-size.md#after-the-changes), where each survivor grew by 3 GB just after a comparison, and halted to collect.

**Cause.** A profile confirmed the guess. After 3.3 million events, one check of resident records allocated 1.1 and 1.25 GB on two nodes, which was nearly half of all their garbage.
Each question of 1,024 keys made new lists, and room for all its records. For members, every share of every worker did so for all of the keys.

**Fix.** The check owns one list of sightings and one buffer for their records, and reuses both in each step. Workers prefetch 128 keys at a time, with a list on their stack.

**Result.** In a shorter run, of 2.4 million events, one check allocated under 0.1 GB on each of three nodes. We didn't run it at full size again.

**Cost.** The buffer adds a quarter to a step's copy of the records, and a step takes 32 MiB at most.

**Left.** Records that were touched since the snapshot are still recounted through maps. That made up to 30 MB of it.

**Test.** `audit.ComparingResidentsMakesNoGarbageForEachRecord` finds 5 bytes for each record.
