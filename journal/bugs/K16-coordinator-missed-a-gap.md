# A coordinator that hadn't heard of a gap answered `ok` (K16)

**Found** in the list of known bugs. An earlier tester paused a node during a restore, and it then answered `ok` 1 for a card with 10 events, in up to 16 of 16 reads.

**Cause.** Only coordinators ask whether a feature is whole, and a gap kept the definitions' version. So replicas couldn't tell who knew of it, and the import waited 500 ms.

**Fix.** A gap that makes some feature wait longer starts a change of features that changes nothing. Its fence has a majority of each shard refuse the earlier version, and a refused call
is sent again under the new map. A note is answered only once that change has ended. No message is new. Gaps that no window reaches, and closing one, still keep the version:
a later feature gets them from the control shard, and an old coordinator can only flag too much.

A version that is fenced from the moment it is logged would have been quicker. But shards log it before coordinators may use it, so one slow shard would have stopped all others.

**The other half**, an import that stops and can't note its gaps, now concerns only rows of the user's own that were too old to load, as a restore's gap comes first.
They affect no present window, the checkpoint keeps them, and the import exits 1 and says so. Noting them batch by batch would log a map for every 16,384 rows.

**Cost.** A restore waits for one such change before its first row, and without `--complete` for another at its end. On three nodes and four busy cores, restoring 300 rows took 4.3 s with `--complete`.
Without it, and with a node down, it took 5.2 to 6.1 s, and all of 6,961 live events that were sent meanwhile were stored.
A restore needs a majority of every shard, and waits for a running backfill,
for up to `--wait`. A restored cluster is past version 1, so its exports remove repeats across all shards together.

**Test.** `sim.ACoordinatorThatHasNotHeardOfAGapGivesNoValue`.
