# A merge before the log had a time voided the earlier runs

**Found by** the simulator, in seed 20 of `revisionsregroup`, once another change had shifted that seed's course. The flaw is in release 0.6 too.

**How it showed.** After a restart, one replica gave `ok` values that lacked a card's first events. Its peers were right.

**Cause.** A shard's log has no time until a majority has agreed on one, and in that seed a clock was wrong from the founding. A run of that period has the horizon -90 s.
A merge writes a void before a record if `voidUntil` is after the horizon, and zero stands for "no void". Zero is after -90 s, so every merged record got a void, which took back what the earlier runs had for its key.

**Wrong guesses.** We suspected the new ranking of revisions, then the regrouping, and then the warmer. Printing the key's raw part in each run showed the two bytes of the void.

**Fix.** A void needs a time above zero.

**Cost.** None. A replica of 0.6 that has such a run differs from its peers, and the comparison of replicas or an audit has it rebuilt.

**Test.** `runs.RunsFromBeforeTheLogHadATimeAreMergedWithoutVoids`.
