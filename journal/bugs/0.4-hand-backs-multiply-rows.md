# Hand-backs multiplied the rows in the logs

**Found by** the simulator. Runs with both accepted risks and reshardings took up to 100 s of CPU, and one broke with "a kept log was never handed back". No release has this bug.

**Cause.** A hand-back was a plain import, all of which is logged. Each row of a kept log went to every shard of its event, from every kept log, and the next loss handed back those copies too.
In `reshardrisks` 1, which has under 2,000 events, the three rounds imported 3,000, 24,000 and over 38,000 rows. Backfills and moves passed them all on, and half of the CPU went into judging copies.
We had suspected the pacing of imports. Counting the offered rows by kind showed the growth.

**Fix.** A hand-back makes deliveries, of which a leader logs only those that it lacks. Homes still go first, and are still marked to be forwarded. `reshardrisks` now averages 16 s a seed, from 44 s.

**Cost, and what is left.** The leader looks each row up. A row is still logged once more if only one of the two logs has packed it, or if its family is newer than the shard's whole event. Moves still pass on every copy.

**Test.** `sim.TestAHandBackLogsOnlyWhatTheShardLacks`: one row is added to 156, and 157 were.
